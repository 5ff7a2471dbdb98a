package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { registerCommand(groupCluster, newPeerCommand) }

func newPeerCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "peer", Short: "Run, reload or drain this workstation's peer, or accept the loss of others", Example: "  pumalo peer drain"}
	command.AddCommand(newRunCommand(env, rpc.RolePeer), newReloadCommand(env), newCheckReloadCommand(env), newAcceptLossCommand(env), newDecryptLogCommand(env),
		newBlockMountPointCommand(), newPeerUnmountCommand(), &cobra.Command{
			Use:   "drain",
			Short: "Move this peer's blocks to other peers",
			Long: `Move every block that this peer stores to other peers, so that it can leave without any block ever having fewer than
three copies. Its mount keeps working, and it stores no block until it restarts. Interrupting the command returns
the peer to normal service.`,
			Example: "  pumalo peer drain && systemctl disable --now pumalo-peer",
			Args:    requireArguments(0, 0),
			RunE:    func(command *cobra.Command, _ []string) error { return runDrain(command.Context(), env) },
		})
	return command
}

func newAcceptLossCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "accept-loss",
		Short: "Declare that the absent holders of unreachable and recreated buckets will not return",
		Long: `When all holders of a bucket are absent, "pumalo status" reports it as unreachable or recreated until one returns. If
their disks are lost, this command ends that report for the whole cluster, and "pumalo fsck" then lists the affected
files. It deletes nothing: the blocks of a holder that does return become readable again.

A missing block is unavailable, and not lost, while any enrolled peer is absent. This command also exempts the peers
that are absent now from that rule, until they return.`,
		Example: "  pumalo peer accept-loss && pumalo fsck",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			if err := peer.AcceptLoss(command.Context()); err != nil {
				return err
			}
			printLine(env.stdout, "No bucket is unreachable or recreated now. `pumalo fsck` lists the files that lack a block.")
			return nil
		},
	}
}

func runDrain(ctx context.Context, env *environment) error {
	peer, err := env.connect(ctx)
	if err != nil {
		return err
	}
	initialBytes, err := peer.GetStoredBytes(ctx)
	if err != nil {
		return err
	}
	progress := env.startProgress("Draining " + formatSize(initialBytes))
	result := make(chan error, 1)
	go func() { result <- peer.Drain(ctx) }()
	for remainingBytes := initialBytes; ; {
		select {
		case err := <-result:
			progress.stop()
			if err == nil {
				printLine(env.stdout, "Moved %s. The peer stores no block, and can be stopped.", formatSize(initialBytes))
			}
			return err
		case <-time.After(progressInterval):
			if storedBytes, err := peer.GetStoredBytes(ctx); err == nil && storedBytes < remainingBytes {
				progress.addBytes(remainingBytes - storedBytes)
				remainingBytes = storedBytes
			}
		}
	}
}
