package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/node"
)

func newRingACLCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "acl",
		Short:   "Enable POSIX ACLs in the cluster, or show whether they are enabled",
		Example: "  pumalo ring acl enable",
	}
	command.AddCommand(newRingACLEnableCommand(env), newRingACLStatusCommand(env))
	return command
}

func newRingACLEnableCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Let files and directories have POSIX ACLs",
		Long: `ACLs cannot be disabled again, and make each open by a user other than the owner a little slower.
The kernel negotiates them when it mounts. Stop and start each peer that has a mount afterwards: until then that
mount refuses setfacl and every file that has an ACL. A reload is not enough, because it keeps the mount.`,
		Example: "  pumalo ring acl enable",
		Args:    requireArguments(0, 0),
	}
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		if err := enrollment.RequireFormatLevel(ctx, administrator.Ring, enrollment.FormatLevelACLs); err != nil {
			return err
		}
		if err := acl.Enable(ctx, administrator.Ring); err != nil {
			return err
		}
		printLine(env.stdout, "ACLs are enabled. Stop and start each peer that has a mount; until then it refuses files with an ACL.")
		return nil
	})
}

func newRingACLStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show whether ACLs are enabled", Example: "  pumalo ring acl status --json", Args: requireArguments(0, 0)}
	env.addJSONFlag(command)
	return env.administer(command, func(ctx context.Context, administrator *node.Administrator, _ []string) error {
		isEnabled, err := acl.NewSetting(administrator.Ring, "").ReadEnabled(ctx)
		if err != nil {
			return err
		}
		return env.printSetting(isEnabled)
	})
}
