package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { registerCommand(groupCluster, newInitCommand) }

func newInitCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster, with this machine as its first ring member",
		Long: `Create the cluster's certificate authority and a ring of one member. Other ring members and the peers then enroll
with "pumalo join". With --backup, recreate an existing cluster's ring on a new machine instead.`,
		Example: "  pumalo init --address ring1.studio.example\n  systemctl enable --now pumalo-ring",
		Args:    requireArguments(0, 0),
	}
	var options setupOptions
	options.addFlags(command)
	retention := command.Flags().Duration("retention", ring.DefaultRetention, "how long replaced versions stay readable, at least 24h")
	bucketBits := command.Flags().Int("bucket-bits", replication.DefaultBucketBits, "length of the hash prefix that groups blocks into buckets; cannot be changed later")
	backupPath := command.Flags().String("backup", "", "`file` from \"pumalo ring backup\" to take the state, authority and settings from")
	command.MarkFlagsMutuallyExclusive("backup", "retention")
	command.MarkFlagsMutuallyExclusive("backup", "bucket-bits")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := options.buildConfig(rpc.RoleRing)
		if err != nil {
			return err
		}
		if command.Flags().Changed("backup") {
			backup, err := os.Open(*backupPath)
			if err != nil {
				return err
			}
			defer backup.Close()
			defer context.AfterFunc(command.Context(), func() { _ = backup.Close() })() // ends the read
			return options.reportSetup(env, rpc.RoleRing, addBackupHint(node.CreateFromBackup(options.configPath, config, options.name, backup)))
		}
		if err := config.ValidateRetention(*retention); err != nil {
			return &usageError{err}
		}
		config.Ring.InitialRetention, config.Cluster.BucketBits = node.Duration(*retention), *bucketBits
		return options.reportSetup(env, rpc.RoleRing, node.CreateInitialNode(options.configPath, config, options.name, pki.NewAuthority()))
	}
	return command
}
