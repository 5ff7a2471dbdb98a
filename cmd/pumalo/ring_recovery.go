package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/rpc"
)

const newRingSteps = `This member now forms a new ring alone. Next:
  1. Start it.
  2. On each other member, move the data directory away and start the member.
  3. Restart every peer.`

func newRingBackupCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the ring's state and the certificate authority",
		Long: `Write every pointer, its history, the snapshots and the enrollments to FILE, while commits continue. FILE holds the
certificate authority's key, so keep it secret. It holds no file content: "pumalo export" copies that.
The snapshot "ring-backup" keeps the tree of the newest backup on the peers, however old that gets.`,
		Example: "  pumalo ring backup /backup/pumalo-ring.backup",
		Args:    requireArguments(1, 1),
	}
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		// --timeout limits the wait for a majority, and not the transfer.
		if err := administrator.Ring.CheckMajority(ctx); err != nil {
			return err
		}
		progress := env.startProgress("Saving")
		defer progress.stop()
		return administrator.WriteBackup(command.Context(), arguments[0], progress)
	})
}

func addBackupHint(err error) error {
	if errors.Is(err, errkind.Corrupt) {
		return addHint(err, "Use another copy of the backup, or an earlier one.")
	}
	return err
}

func newRingRestoreCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Form a new ring from a backup",
		Long: `Stop every ring member, and move this one's data directory away. This command then fills it from the backup.
Commits made after the backup are lost. If any member's disk survives, "pumalo ring recover" loses less.
On a machine that is not a member yet, use "pumalo init --backup FILE".

Run it as the user that runs the member. With - for FILE it reads standard input, so that user needs no access to
the file.`,
		Example: "  runuser -u pumalo -- pumalo ring restore - < /backup/pumalo-ring.backup",
		Args:    requireArguments(1, 1),
	}
	loadConfig := addConfigFlag(command, rpc.RoleRing)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		backup := env.stdin
		if arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if errors.Is(err, os.ErrPermission) {
				return addHint(err, "Let root's shell open the file: `runuser -u pumalo -- pumalo ring restore - < FILE`.")
			} else if err != nil {
				return err
			}
			defer file.Close()
			defer context.AfterFunc(command.Context(), func() { _ = file.Close() })() // ends the read
			backup = file
		}
		if err := node.RestoreMember(config, backup); err != nil {
			return addBackupHint(err)
		}
		printLine(env.stdout, newRingSteps)
		return nil
	}
	return command
}

// requireDataLossConsent refuses command unless --accept-data-loss is given.
func requireDataLossConsent(command *cobra.Command) *cobra.Command {
	isAccepted := command.Flags().Bool("accept-data-loss", false, "confirm that acknowledged commits may be lost")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*isAccepted {
			return newUsageError("this command can lose acknowledged commits: read its help, then pass --accept-data-loss")
		}
		return nil
	}
	return command
}

func newRingRecoverCommand(env *environment) *cobra.Command {
	command := requireDataLossConsent(&cobra.Command{
		Use:   "recover",
		Short: "Form a new ring from this member's disk, after a majority of the disks is lost",
		Long: `Start the surviving members, and let "pumalo ring status" name the one with the newest log. Then stop every member,
and run this command on that one. Commits that never reached it are lost. A ring whose members are only stopped needs
no recovery: start them.`,
		Example: "  runuser -u pumalo -- pumalo ring recover --accept-data-loss",
		Args:    requireArguments(0, 0),
	})
	loadConfig := addConfigFlag(command, rpc.RoleRing)
	acceptsIncompleteLog := command.Flags().Bool("accept-incomplete-log", false, "recover although this member has lost its log, because no other has one")
	command.RunE = func(*cobra.Command, []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		if err := node.RecoverMember(config, *acceptsIncompleteLog); errors.Is(err, ring.ErrIncompleteLog) {
			return addHint(err, "Recover on the member that `pumalo ring status` names. If no member has kept its log, add --accept-incomplete-log.")
		} else if err != nil {
			return err
		}
		printLine(env.stdout, newRingSteps)
		return nil
	}
	return command
}

func newRingTrustCommand(env *environment) *cobra.Command {
	return env.administer(requireDataLossConsent(&cobra.Command{
		Use:   "trust NAME",
		Short: "Let a member vote although it cannot prove that its disk is current",
		Long: `After a reboot a member votes only once enough others confirm that its disk was not rolled back. If too few of them
can be started, this command replaces their confirmation. It loses nothing if the disk is the one that the member
last wrote; if it was restored from a copy or a virtual machine snapshot, acknowledged commits can be lost.`,
		Example: "  pumalo ring trust ring-a --accept-data-loss",
		Args:    requireArguments(1, 1),
	}), func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		return administrator.Ring.TrustDisk(ctx, arguments[0])
	})
}
