package main

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/quantity"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { registerCommand(groupCluster, newRingCommand) }

func newRingCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "ring",
		Short: "Run a ring member, and administer the cluster from it",
		Long: `These commands run on a ring member's machine, as a user who can read its credentials.
In a local cluster, pass --config DIR/ring1/node.toml.`,
		Example: "  pumalo ring status\n  pumalo ring token > peer.token",
	}
	command.AddCommand(newRunCommand(env, rpc.RoleRing), newRingStatusCommand(env), newRingRemoveCommand(env), newRingRetentionCommand(env), newRingACLCommand(env),
		newRingEncryptionCommand(env), newRingTokenCommand(env), newRingNodesCommand(env), newRingRevokeCommand(env),
		newRingBackupCommand(env), newRingRestoreCommand(env), newRingRecoverCommand(env), newRingTrustCommand(env), newRingConfirmStoppedCommand(env))
	return command
}

// administer makes command call run with a ring member's credentials. ctx has the --timeout deadline.
func (e *environment) administer(command *cobra.Command, run func(ctx context.Context, administrator *node.Administrator, arguments []string) error) *cobra.Command {
	loadConfig := addConfigFlag(command, rpc.RoleRing)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		administrator, err := node.NewAdministrator(config)
		if errors.Is(err, fs.ErrPermission) {
			return addHint(err, "Run it as root, or as the user that runs the ring member.")
		} else if err != nil {
			return err
		}
		defer administrator.Close()
		ctx, cancel := context.WithTimeout(command.Context(), e.timeout)
		defer cancel()
		if err = run(ctx, administrator, arguments); errors.Is(err, errkind.Unavailable) || errors.Is(err, errkind.OutcomeUnknown) {
			return addHint(err, "Run `pumalo ring status` for the cause. The command can safely be repeated.")
		}
		return err
	}
	return command
}

// printSetting prints a setting of the cluster that can only be enabled.
func (e *environment) printSetting(isEnabled bool) error {
	return e.printResult(map[string]bool{"is_enabled": isEnabled}, func(output io.Writer) {
		printLine(output, "%s", map[bool]string{true: "enabled", false: "disabled"}[isEnabled])
	})
}

func newRingStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the ring's members and problems, without a peer", Example: "  pumalo ring status", Args: requireArguments(0, 0)}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		ring := administrator.DescribeRing(ctx)
		result := struct {
			Ring     health.Ring      `json:"ring"`
			Problems []health.Problem `json:"problems"`
		}{ring, ring.FindProblems()}
		return env.printResult(result, func(output io.Writer) {
			printRingStatus(output, ring)
			printProblems(output, result.Problems)
		})
	})
}

func newRingRemoveCommand(env *environment) *cobra.Command {
	return env.administer(&cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member from the ring",
		Long: `Remove a member, whether or not it is running. This is refused if the running members that remain are no majority.

To replace a machine, remove and revoke the old member, then enroll the new one with a ring token. It adds itself to
the ring when it starts. To replace only a disk, start the member with an empty data directory.`,
		Example: "  pumalo ring remove ring-old && pumalo ring revoke ring-old\n  pumalo ring token --role ring | ssh root@new pumalo join -",
		Args:    requireArguments(1, 1),
	}, func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		if err := administrator.Ring.RemoveMember(ctx, arguments[0]); err != nil {
			return err
		}
		printLine(env.stdout, "Removed %[1]s. Stop it, and unless it will return, run `pumalo ring revoke %[1]s`.", arguments[0])
		return nil
	})
}

func newRingConfirmStoppedCommand(env *environment) *cobra.Command {
	return env.administer(&cobra.Command{
		Use:   "confirm-stopped NAME",
		Short: "Resume writes after a member and most witnesses have failed together",
		Long: `The ring cannot tell such a failure from a partition in which that member still answers reads, so it waits for the
member or the witnesses. Start them if you can. Otherwise make sure that the member is not running, and run this command.
If it is running after all, the peers that reach only it can read outdated files.`,
		Example: "  pumalo ring confirm-stopped ring3",
		Args:    requireArguments(1, 1),
	}, func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		if err := administrator.Ring.ConfirmStopped(ctx, arguments[0]); err != nil {
			return err
		}
		printLine(env.stdout, "The ring no longer waits for %s. It can be started again at any time.", arguments[0])
		return nil
	})
}

func newRingRetentionCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "retention [DURATION]",
		Short:   "Show or set how long replaced versions stay readable",
		Long:    "The minimum is 24h. A shorter period expires older versions for good, and a longer one does not bring any back.",
		Example: "  pumalo ring retention 7d",
		Args:    requireArguments(0, 1),
	}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, arguments []string) error {
		if len(arguments) > 0 {
			retention, err := quantity.ParseDuration(arguments[0])
			if err != nil {
				return newUsageError("DURATION: %w", err)
			}
			if err := administrator.SetRetention(ctx, retention); err != nil {
				return err
			}
		}
		if err := administrator.Ring.CheckMajority(ctx); err != nil {
			return err
		}
		retention := administrator.Ring.GetRetention()
		return env.printResult(map[string]float64{"retention_seconds": retention.Seconds()}, func(output io.Writer) { printLine(output, "%s", retention) })
	})
}
