package main

import (
	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/rpc"
)

func newBlockMountPointCommand() *cobra.Command {
	return newMountPointCommand(node.BlockMountPoint, &cobra.Command{
		Use:   "block-mount-point",
		Short: "Make calls on the mount point fail until the peer has mounted",
		Long: `Make every call on the peer's mount point fail, so that no program takes it for an empty directory or saves to the disk
below it. "pumalo peer run" does this first, and the package's systemd units do it early in each boot.`,
		Example: "  pumalo peer block-mount-point",
	})
}

func newPeerUnmountCommand() *cobra.Command {
	return newMountPointCommand(node.ReleaseMountPoints, &cobra.Command{
		Use:   "unmount",
		Short: "Remove the mounts of the stopped peer",
		Long: `A stopped peer leaves its mount and its pinned mounts in place, and every call on them fails until it starts again.
This command removes them, which leaves ordinary directories.`,
		Example: "  systemctl disable --now pumalo-peer && pumalo peer unmount",
	})
}

func newMountPointCommand(run func(*node.Config) error, command *cobra.Command) *cobra.Command {
	loadConfig := addConfigFlag(command, rpc.RolePeer)
	command.Args = requireArguments(0, 0)
	command.RunE = func(*cobra.Command, []string) error {
		config, err := loadConfig()
		if err != nil {
			return err
		}
		return run(config)
	}
	return command
}
