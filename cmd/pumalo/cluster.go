package main

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/ring"
)

func init() { registerCommand(groupCluster, newClusterCommand) }

func newClusterCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "cluster",
		Short:   "Run a whole cluster on this machine",
		Example: "  pumalo cluster up --dir /tmp/studio\n  pumalo cluster down --dir /tmp/studio",
	}
	command.AddCommand(newClusterUpCommand(env), newClusterAddCommand(env), newClusterStartCommand(), newClusterDownCommand())
	return command
}

func addClusterDirectoryFlag(command *cobra.Command) *string {
	directory := command.Flags().String("dir", "", "`directory` of the cluster (required)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *directory == "" {
			return newUsageError("--dir is required")
		}
		return nil
	}
	return directory
}

func newClusterUpCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Create or restart a local cluster",
		Long: `Start one background process for each node, on loopback addresses, and return when the cluster accepts writes.
If DIR holds a cluster, start those of its nodes that are not running. DIR/cluster.json lists each node's
process ID, addresses, directories, socket and mount.`,
		Example: "  pumalo cluster up --dir /tmp/studio --peers 16 --mounts 4\n  echo hello > /tmp/studio/mnt/peer1/note && cat /tmp/studio/mnt/peer2/note",
		Args:    requireArguments(0, 0),
	}
	directory := addClusterDirectoryFlag(command)
	var layout localcluster.Layout
	flags := command.Flags()
	flags.IntVar(&layout.PeerCount, "peers", 8, "number of peers, 3 to 1000")
	flags.IntVar(&layout.RingSize, "ring", 5, "number of ring members, 1 to 7")
	flags.IntVar(&layout.MountCount, "mounts", 2, "number of peers that get a mount")
	flags.IntVar(&layout.AlwaysOnCount, "always-on", 0, "number of peers, from peer1 on, that are declared always on")
	flags.DurationVar(&layout.Retention, "retention", ring.DefaultRetention, "how long replaced versions stay readable")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if layout.Retention <= 0 {
			return newUsageError("--retention is %v, expected a positive duration such as 48h", layout.Retention)
		}
		ctx := command.Context()
		cluster, err := localcluster.Open(*directory)
		if errors.Is(err, errkind.NotFound) {
			cluster, err = createLocalCluster(ctx, *directory, layout)
		} else if err == nil {
			err = restartLocalCluster(command, cluster, layout)
		}
		if err != nil {
			return err
		}
		return env.printResult(cluster, func(output io.Writer) {
			peers := cluster.GetPeers()
			printLine(output, "The cluster is ready. Ring members: %d. Peers: %d.", len(cluster.GetRingMembers()), len(peers))
			printLine(output, "Nodes:\t%s", formatName(filepath.Join(cluster.Directory, localcluster.ManifestFileName)))
			printLine(output, "Socket:\t%s", formatName(peers[0].Socket))
			for _, mountPoint := range cluster.GetMounts() {
				printLine(output, "Mount:\t%s", formatName(mountPoint))
			}
		})
	}
	return command
}

func createLocalCluster(ctx context.Context, directory string, layout localcluster.Layout) (*localcluster.Cluster, error) {
	if err := layout.Validate(); err != nil {
		return nil, &usageError{err}
	}
	if err := mount.CheckAvailable(); err != nil && layout.MountCount > 0 {
		return nil, addHint(err, "With --mounts 0 the cluster needs no FUSE, and the other commands reach it through a peer's socket.")
	}
	cluster, err := localcluster.Create(directory, layout)
	if err != nil {
		return nil, err
	}
	if err := cluster.Up(ctx); err != nil {
		return nil, errors.Join(err, cluster.Down(context.WithoutCancel(ctx)))
	}
	return cluster, nil
}

func restartLocalCluster(command *cobra.Command, cluster *localcluster.Cluster, layout localcluster.Layout) error {
	created := &localcluster.Cluster{Nodes: slices.DeleteFunc(slices.Clone(cluster.Nodes), func(added *localcluster.Node) bool { return added.IsStorageless })}
	for _, count := range []struct {
		flag              string
		requested, actual int
	}{
		{"ring", layout.RingSize, len(cluster.GetRingMembers())},
		{"peers", layout.PeerCount, len(created.GetPeers())},
		{"mounts", layout.MountCount, len(created.GetMounts())},
		{"always-on", layout.AlwaysOnCount, cluster.CountAlwaysOnPeers()},
	} {
		if command.Flags().Changed(count.flag) && count.requested != count.actual {
			return newUsageError("--%s is %d, but the cluster in %s was created with %d: omit the flag, or choose another --dir",
				count.flag, count.requested, cluster.Directory, count.actual)
		}
	}
	if err := cluster.Up(command.Context()); err != nil || !command.Flags().Changed("retention") {
		return err
	}
	return cluster.SetRetention(command.Context(), layout.Retention)
}

func newClusterAddCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "add --dir DIR --no-storage",
		Short:   "Enroll and start peers without storage in a running local cluster",
		Long:    "Enroll the peers at once with one token, and return when they are ready. They get the next free names, such as peer9.",
		Example: "  pumalo cluster add --dir /tmp/studio --no-storage --peers 20 --mounts 20",
		Args:    requireArguments(0, 0),
	}
	directory := addClusterDirectoryFlag(command)
	isStorageless := command.Flags().Bool("no-storage", false, "the peers hold no copies, as on cloud nodes (required)")
	peerCount := command.Flags().Int("peers", 1, "number of peers, 1 to 1000")
	mountCount := command.Flags().Int("mounts", 0, "number of those peers that get a mount")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isStorageless {
			return newUsageError("--no-storage is required: only peers without storage can be added")
		}
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		added, err := cluster.AddStoragelessPeers(command.Context(), *peerCount, *mountCount, nil)
		if err == nil {
			err = cluster.Start(command.Context(), added...)
		}
		if err != nil {
			return err
		}
		return env.printResult(added, func(output io.Writer) {
			printLine(output, "Peers without storage that are ready: %d, from %s on.", len(added), added[0].Name)
			for _, peer := range added[:*mountCount] {
				printLine(output, "Mount:\t%s", formatName(peer.Mount))
			}
		})
	}
	return command
}

func newClusterStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "start --dir DIR NAME...",
		Short:   "Restart stopped or killed nodes on their data directories",
		Long:    "Start the named nodes unless they are running, and return when they are ready. This needs no ring majority.",
		Example: "  pumalo cluster start --dir /tmp/studio ring2 peer5",
		Args:    requireArguments(1, -1),
	}
	directory := addClusterDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		var nodes []*localcluster.Node
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			described, err := cluster.GetNode(name)
			if err != nil {
				return err
			}
			nodes = append(nodes, described)
		}
		return cluster.Start(command.Context(), nodes...)
	}
	return command
}

func newClusterDownCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop and unmount a local cluster; its data stays",
		Example: "  pumalo cluster down --dir /tmp/studio",
		Args:    requireArguments(0, 0),
	}
	directory := addClusterDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		return cluster.Down(command.Context())
	}
	return command
}
