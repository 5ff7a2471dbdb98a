package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { registerCommand(groupCluster, newPeerCommand) }

func newPeerCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "peer", Short: "Run or drain this workstation's peer", Example: "  pumalo peer drain"}
	command.AddCommand(newRunCommand(env, rpc.RolePeer), &cobra.Command{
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
