package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func init() { registerCommand(groupOperation, newGCCommand) }

type collectionJSON struct {
	Coordinator           string    `json:"coordinator"`
	StartTime             time.Time `json:"start_time"`
	DurationSeconds       float64   `json:"duration_seconds"`
	Epoch                 uint32    `json:"epoch"`
	MarkedVersionCount    int64     `json:"marked_version_count"`
	IgnoredBlockCount     int64     `json:"ignored_block_count"`
	RetriedPartitionCount int64     `json:"retried_partition_count"`
	PeerCount             int64     `json:"peer_count"`
	SkippedPeerCount      int64     `json:"skipped_peer_count"`
	DeletedCopyCount      int64     `json:"deleted_copy_count"`
	DeletedBytes          int64     `json:"deleted_bytes"`
	Error                 string    `json:"error,omitempty"`
}

func newGCCommand(env *environment) *cobra.Command {
	var options client.CollectOptions
	var showsLast bool
	command := &cobra.Command{
		Use:   "gc",
		Short: "Delete the blocks of versions that are past retention",
		Long: `Gc runs a garbage collection cycle now. Cycles also run automatically, four times per retention period.

A block is deleted once no retained version contains it, and at the earliest an eighth of the retention period after
it was stored. If a retained version is unreadable, nothing is deleted. The command waits for a cycle or check in
progress, and --timeout does not limit it. Only root and the user that runs the peer may run it.`,
		Example: "  pumalo gc\n  pumalo gc --last --json",
		Args:    requireArguments(0, 0),
	}
	command.Flags().BoolVar(&showsLast, "last", false, "show the last cycle, automatic or not, instead of running one")
	command.Flags().BoolVar(&options.IgnoreMissingBlocks, "ignore-missing-blocks", false,
		"collect despite unreadable versions, which then stay damaged even if their missing blocks return")
	command.MarkFlagsMutuallyExclusive("last", "ignore-missing-blocks")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		peer, err := env.connect(command.Context())
		if err != nil {
			return err
		}
		var collection client.Collection
		if showsLast {
			collection, err = peer.GetLastCollection(command.Context())
		} else {
			status := env.startProgress("Collecting garbage")
			collection, err = peer.CollectGarbage(command.Context(), options)
			status.stop()
		}
		if errkind.Of(err) == errkind.Unavailable {
			return addHint(err, "`pumalo status` shows which nodes are down, and `pumalo fsck` which versions are unreadable.")
		} else if err != nil {
			return err
		}
		return printCollection(env, collection)
	}
	return command
}

func printCollection(env *environment, c client.Collection) error {
	result := collectionJSON{
		c.Coordinator, c.StartTime, c.Duration.Seconds(), c.Epoch, c.MarkedVersionCount, c.IgnoredBlockCount,
		c.RetriedPartitionCount, c.PeerCount, c.SkippedPeerCount, c.DeletedCopyCount, c.DeletedBytes, c.Failure,
	}
	return env.printResult(result, func(output io.Writer) {
		printLine(output, "Started:\t%s on %s, in epoch %d", formatTime(c.StartTime), formatName(c.Coordinator), c.Epoch)
		printLine(output, "Duration:\t%s", c.Duration.Round(time.Millisecond))
		printLine(output, "Peers:\t%d, of which %d failed and keep their garbage until the next cycle", c.PeerCount, c.SkippedPeerCount)
		if c.Failure != "" {
			printLine(output, "Failed:\t%s", sanitizeText(c.Failure))
			return
		}
		printLine(output, "Marked:\t%d versions", c.MarkedVersionCount)
		printLine(output, "Deleted:\t%s in %d block copies", formatSize(c.DeletedBytes), c.DeletedCopyCount)
		if c.IgnoredBlockCount > 0 {
			printLine(output, "Ignored:\t%d missing blocks", c.IgnoredBlockCount)
		}
	})
}
