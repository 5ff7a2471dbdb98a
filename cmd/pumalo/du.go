package main

import (
	"io"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupControl, newDiskUsageCommand) }

type byteCountsJSON struct {
	TotalBytes    int64 `json:"total_bytes"`
	CurrentBytes  int64 `json:"current_bytes"`
	HistoryBytes  int64 `json:"history_bytes"`
	SnapshotBytes int64 `json:"snapshot_bytes"`
}

type usageJSON struct {
	Name jsonName `json:"name"`
	byteCountsJSON
}

type diskUsageJSON struct {
	Path jsonName `json:"path"`
	byteCountsJSON
	Subdirectories []usageJSON `json:"subdirectories"`
	Users          []usageJSON `json:"users"`
	CountTime      time.Time   `json:"count_time"`
}

func newUsageJSON(usage client.Usage) usageJSON {
	return usageJSON{jsonName(usage.Name), byteCountsJSON{usage.GetTotalBytes(), usage.CurrentBytes, usage.HistoryBytes, usage.SnapshotBytes}}
}

func newDiskUsageCommand(env *environment) *cobra.Command {
	var options client.DiskUsageOptions
	command := &cobra.Command{
		Use:   "du [PATH]",
		Short: "Show the space that a directory takes, by subdirectory and by user",
		Long: `Du shows what quotas count below a directory, for one copy: the current files, the replaced and deleted versions of the
retention period, and the older ones that snapshots keep. A version counts for the user who saved it. The default PATH
is the working directory in a mount, and otherwise the tree's root. Directories that you may not list are left out.

It answers from accounting that lags saves by a few seconds, and expired history by about an hour. The cluster's first
du or quota waits for a count of the whole tree.`,
		Example: "  pumalo du /shows\n  pumalo du /shows/a --json",
		Args:    requireArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), append(arguments, getDefaultPath())[0])
			if err != nil {
				return err
			}
			status := env.startProgress("Counting")
			usage, err := peer.GetDiskUsage(command.Context(), treePath, options)
			if status.stop(); err != nil {
				return err
			}
			value := diskUsageJSON{jsonName(usage.Name), newUsageJSON(usage.Usage).byteCountsJSON,
				sliceutil.Map(usage.Subdirectories, newUsageJSON), sliceutil.Map(usage.Users, newUsageJSON), usage.CountTime}
			return env.printResult(value, func(output io.Writer) { printDiskUsage(output, usage) })
		},
	}
	command.Flags().BoolVar(&options.Recount, "recount", false, "count the whole tree first, as after deleting a snapshot; for root")
	env.addJSONFlag(command)
	return command
}

func printDiskUsage(output io.Writer, usage client.DiskUsage) {
	printRow := func(row client.Usage, label string) {
		printLine(output, "%s\t%s\t%s\t%s\t%s", formatSize(row.GetTotalBytes()), formatSize(row.CurrentBytes), formatSize(row.HistoryBytes), formatSize(row.SnapshotBytes), label)
	}
	printLine(output, "TOTAL\tCURRENT\tHISTORY\tSNAPSHOTS\tDIRECTORY")
	printRow(usage.Usage, formatName(usage.Name))
	rest := usage.Usage
	for _, row := range usage.Subdirectories {
		printRow(row, formatName(path.Join(usage.Name, row.Name)))
		rest.CurrentBytes, rest.HistoryBytes, rest.SnapshotBytes = rest.CurrentBytes-row.CurrentBytes, rest.HistoryBytes-row.HistoryBytes, rest.SnapshotBytes-row.SnapshotBytes
	}
	if len(usage.Subdirectories) > 0 && rest.GetTotalBytes() > 0 {
		printRow(rest, "(its own files, and deleted directories)")
	}
	printLine(output, "\nTOTAL\tCURRENT\tHISTORY\tSNAPSHOTS\tUSER")
	for _, row := range usage.Users {
		printRow(row, formatName(row.Name))
	}
}
