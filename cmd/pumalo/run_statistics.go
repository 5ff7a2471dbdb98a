package main

import (
	"encoding/json"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pumalo/pumalo/internal/taskstats"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

const statisticsNote = `TIME is the sum over the task's threads and the kernel's readahead, so it can exceed the elapsed time.
AHEAD is the part of READ that had already been loaded during the task: by a prediction, which the task may not
have used, or for an earlier read or an overlapping task.
Not counted: --write directories, and what the kernel had cached, also from your earlier and overlapping tasks.`

// runTaskWithStatistics repeats the command line without --stats in a child, prints the peer's report, and ends as the child
// has. It returns only if the child was not started.
func runTaskWithStatistics(env *environment, options launch.Options, hasDashes bool) error {
	recording, err := launch.StartRecording(options)
	if err != nil {
		return err
	}
	flagsEnd, startTime := len(os.Args)-len(options.Arguments), time.Now()
	if hasDashes {
		flagsEnd--
	}
	status, err := launch.RunChild(slices.Insert(slices.Clone(os.Args), flagsEnd, "--stats=false"))
	if err != nil {
		return err
	}
	elapsed := time.Since(startTime)
	var report taskstats.Report
	encoded, err := recording.Finish()
	if err == nil {
		err = json.Unmarshal(encoded, &report)
	}
	if err != nil {
		printLine(env.stderr, "pumalo run: no statistics: %s", sanitizeText(err.Error()))
	} else {
		printStatistics(env.stderr, report, recording.MountPoint, elapsed)
	}
	launch.ExitWithStatus(status)
	return nil
}

func printStatistics(output io.Writer, report taskstats.Report, mountPoint string, elapsed time.Duration) {
	table, total := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), taskstats.SumRows("", report.Operations...)
	printLine(table, "pumalo run: %.3fs elapsed, %.3fs in %d calls to the peer", elapsed.Seconds(), total.Duration.Seconds(), total.CallCount)
	if total.CallCount > 0 {
		printLine(table, "\nCALL\tTIME\tCALLS\tREAD")
		for _, row := range report.Operations {
			printLine(table, "%s\t%.3fs\t%d\t%s", row.Name, row.Duration.Seconds(), row.CallCount, formatSize(row.ReadBytes))
		}
		printLine(table, "\nSLOWEST FILES\tTIME\tCALLS\tREAD")
		for _, row := range report.Files {
			printLine(table, "%s\t%.3fs\t%d\t%s", formatName(mountPoint+row.Name), row.Duration.Seconds(), row.CallCount, formatSize(row.ReadBytes))
		}
		printLine(table, "\nSOURCE\tTIME\tCALLS\tREAD\tAHEAD")
		for _, row := range report.Sources {
			printLine(table, "%s\t%.3fs\t%d\t%s\t%s", escapeText(row.Name, ""), row.Duration.Seconds(), row.CallCount, formatSize(row.ReadBytes), formatSize(row.AheadBytes))
		}
	}
	printLine(table, "\n%s", statisticsNote)
	_ = table.Flush() // The exit status is the command's.
}
