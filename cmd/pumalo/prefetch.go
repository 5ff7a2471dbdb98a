package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/mounttable"
)

func init() { registerCommand(groupFiles, newPrefetchCommand) }

type prefetchJSON struct {
	FileCount    int64 `json:"file_count"`
	ByteCount    int64 `json:"byte_count"`
	FetchedBytes int64 `json:"fetched_bytes"`
	SkippedCount int64 `json:"skipped_count"`
}

func newPrefetchCommand(env *environment) *cobra.Command {
	var when whenFlag
	command := &cobra.Command{
		Use:     "prefetch PATH...",
		Aliases: []string{"warm"},
		Short:   "Load files and directory trees into this workstation's cache",
		Long: `Prefetch loads the files at and below each PATH into this peer's disk cache, behind any waiting read, and returns when
they are there. It skips what you may not read, and follows no symbolic link below a PATH. Interrupting it stops the work.
Its earlier name, warm, still works.

It refuses, before it loads their data, files that together exceed the cache, whose size is the peer's setting disk_cache.
Later reads can evict them.

In --json, byte_count is the size of the files, and fetched_bytes the part that came from other peers. That omits a PATH
that is a file of up to 16 KiB, whose content arrives with its lookup. Only root and the peer's own user get the measured
figure. For others it is an estimate that reveals no other user's reads: it assumes that the cache holds exactly their own
latest prefetches since the peer started, up to disk_cache.`,
		Example: "  pumalo prefetch /shots/010 /library/trees\n  pumalo prefetch /studio/shots/020 --at job-17 --json",
		Args:    requireArguments(1, -1),
	}
	// It is not the flag of addAtFlag, which a task sets from the first PATH alone.
	command.Flags().Var(&when, "at", "load the tree as it was at that time, commit index or snapshot")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePaths, err := env.connectToPaths(command.Context(), arguments)
		if err != nil {
			return err
		}
		table, _ := mounttable.Load() // connectToPaths reports a failure.
		for index := 0; when == "" && index < len(arguments); index++ {
			if taskWhen, err := findTaskWhen(command.Context(), table, arguments[index], env.timeout); err != nil {
				return err
			} else if taskWhen != "" {
				treePaths[index] = "/.pumalo/at/" + taskWhen + treePaths[index]
			}
		}
		startTime, status := time.Now(), env.startProgress("prefetch")
		result, err := peer.Prefetch(command.Context(), treePaths, func(total client.PrefetchResult) {
			status.fileCount.Store(total.FileCount)
			status.totalByteCount.Store(total.ByteCount)
			status.byteCount.Store(total.ByteCount - total.RemainingBytes)
		}, client.At(string(when)))
		if status.stop(); err != nil {
			return err
		}
		return env.printResult(prefetchJSON{result.FileCount, result.ByteCount, result.FetchedBytes, result.SkippedCount}, func(output io.Writer) {
			printLine(output, "Cached %d files, %s, in %v. %s came from other peers.", result.FileCount, formatSize(result.ByteCount),
				time.Since(startTime).Round(time.Millisecond), formatSize(result.FetchedBytes))
			if result.SkippedCount > 0 {
				printLine(output, "Skipped %d files and directories that you may not read.", result.SkippedCount)
			}
		})
	}
	return command
}
