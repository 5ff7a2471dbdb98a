package main

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

func newRingEncryptionCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "encryption",
		Short:   "Enable the encryption of the peers' disks, or show whether it is enabled",
		Example: "  pumalo ring encryption enable",
	}
	command.AddCommand(newRingEncryptionEnableCommand(env), newRingEncryptionStatusCommand(env))
	return command
}

func newRingEncryptionEnableCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Have every peer encrypt what it writes to its disk",
		Long: `Each peer starts within a minute, empties its disk cache, and converts its blocks and fragments in the background.
"pumalo status" shows the progress. Encryption cannot be disabled again.

After a reboot, a peer then waits until one ring member answers. The disks cannot be read without a ring member's
credentials or a file of "pumalo ring backup", so keep such a backup outside the cluster.`,
		Example: "  pumalo ring encryption enable && pumalo status",
		Args:    requireArguments(0, 0),
	}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		if err := enrollment.EnableEncryption(ctx, administrator.Ring); err != nil {
			return err
		}
		return env.printResult(map[string]bool{"is_enabled": true}, func(output io.Writer) {
			printLine(output, "Encryption is enabled. The peers convert their disks in the background; `pumalo status` shows the progress.")
			printLine(output, "Keep a `pumalo ring backup` outside the cluster: if every ring member is lost, only that can unlock the disks.")
		})
	})
}

func newRingEncryptionStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show whether encryption is enabled",
		Long:    `Show the cluster's setting. "pumalo status" shows how far the peers have converted their disks.`,
		Example: "  pumalo ring encryption status --json",
		Args:    requireArguments(0, 0),
	}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		isEnabled, err := enrollment.ReadEncryptionSetting(ctx, administrator.Ring)
		if err != nil {
			return err
		}
		return env.printSetting(isEnabled)
	})
}

func newDecryptLogCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "decrypt-log",
		Short: "Decrypt the paths and errors in this peer's log",
		Long: `A peer that encrypts its disk also encrypts the paths and errors in those log records that can name files. This command
copies such a log from standard input to standard output, and decrypts them. Run it as the peer's user, on its machine,
once the peer has started since the last reboot.`,
		Example: "  journalctl -u pumalo-peer -o cat | pumalo peer decrypt-log",
		Args:    requireArguments(0, 0),
	}
	loadConfig := addConfigFlag(command, rpc.RolePeer)
	command.RunE = func(*cobra.Command, []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		switch err := node.DecryptLog(config, env.stdout, env.stdin); {
		case errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errkind.NotFound):
			return addHint(err, "This peer does not encrypt its disk, so its log needs no decryption.")
		case errors.Is(err, fs.ErrPermission), errors.Is(err, errkind.NotFound):
			return addHint(err, "Run it as the user that runs the peer, once the peer has started.")
		default:
			return err
		}
	}
	return command
}
