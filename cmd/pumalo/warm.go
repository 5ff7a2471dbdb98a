package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newWarmCommand) }

type warmJSON struct {
	FileCount    int64 `json:"file_count"`
	ByteCount    int64 `json:"byte_count"`
	SkippedCount int64 `json:"skipped_count"`
}

func newWarmCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "warm PATH",
		Short: "Fill this workstation's cache with a file or directory tree",
		Long: `Warm fetches every block at or below PATH into this peer's cache, so that later reads need no other peer. It
skips what you may not read. The cache is bounded, so a tree that is larger than it does not stay whole.`,
		Example: "  pumalo warm /shots/010\n  pumalo warm /library --at approved",
		Args:    requireArguments(1, 1),
	}
	getAt := addAtFlag(command)
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		startTime, status := time.Now(), env.startProgress("warm")
		result, err := peer.Warm(command.Context(), treePath, func(total client.WarmResult) {
			status.fileCount.Store(total.FileCount)
			status.byteCount.Store(total.ByteCount)
		}, getAt())
		status.stop()
		if err != nil {
			return err
		}
		return env.printResult(warmJSON(result), func(output io.Writer) {
			printLine(output, "Cached %d files, %s, in %v.", result.FileCount, formatSize(result.ByteCount), time.Since(startTime).Round(time.Millisecond))
			if result.SkippedCount > 0 {
				printLine(output, "Skipped %d files and directories that you may not read, or that were removed meanwhile.", result.SkippedCount)
			}
		})
	}
	return command
}
