package main

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/activity"
)

func init() { registerCommand(groupOperation, newTopCommand) }

const eraseScreen = "\x1b[H\x1b[2J"

type topOptions struct {
	interval time.Duration
	rowLimit int
	isOnce   bool
}

type activityRateJSON struct {
	Name             jsonName `json:"name"`
	Operations       float64  `json:"operations_per_second"`
	Opens            float64  `json:"opens_per_second"`
	Changes          float64  `json:"changes_per_second"`
	ReadBytes        float64  `json:"read_bytes_per_second"`
	WrittenBytes     float64  `json:"written_bytes_per_second"`
	WorkstationCount int      `json:"workstation_count"`
}

type activityJSON struct {
	Paths        []activityRateJSON `json:"paths"`
	Workstations []activityRateJSON `json:"workstations"`
	IsComplete   bool               `json:"is_complete"`
}

func newTopCommand(env *environment) *cobra.Command {
	var options topOptions
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest paths and workstations",
		Long: `Top counts the file system calls of every workstation for one interval, and shows the busiest paths and
workstations. On a terminal it repeats until Ctrl-C. A mount counts the lookup or creation of a name toward its
directory. Calls that a kernel answers from its cache are not counted.

It shows every user's paths, so only root and the user that runs the peer may run it.`,
		Example: "  pumalo top\n  pumalo top --interval 10s --limit 50 --json",
		Args:    requireArguments(0, 0),
		RunE:    func(command *cobra.Command, _ []string) error { return runTop(command.Context(), env, options) },
	}
	command.Flags().DurationVar(&options.interval, "interval", 2*time.Second, "length of one measurement")
	command.Flags().IntVarP(&options.rowLimit, "limit", "n", 10, "rows in each table")
	command.Flags().BoolVar(&options.isOnce, "once", false, "measure once, also on a terminal")
	env.addJSONFlag(command)
	return command
}

func runTop(ctx context.Context, env *environment, options topOptions) error {
	switch {
	case options.interval <= 0 || options.interval > activity.MaxDuration:
		return newUsageError("--interval is %v, expected more than 0s and at most %v", options.interval, activity.MaxDuration)
	case options.rowLimit < 1:
		return newUsageError("--limit is %d, expected at least 1", options.rowLimit)
	}
	peer, err := env.connect(ctx)
	if err != nil {
		return err
	}
	_, isTerminal := getTerminalWidth(env.stdout)
	isRepeated := isTerminal && !options.isOnce && !env.isJSON
	for {
		measured, err := peer.MeasureActivity(ctx, options.interval)
		if isRepeated && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if isRepeated {
			printLine(env.stdout, "%s%s, %d workstations\n", eraseScreen, formatTime(time.Now()), len(measured.Workstations))
		}
		result := activityJSON{newRatesJSON(measured.Paths, options.rowLimit), newRatesJSON(measured.Workstations, options.rowLimit), measured.IsComplete}
		if err := env.printResult(result, result.printTables); err != nil || !isRepeated {
			return err
		}
	}
}

func newRatesJSON(rates []client.ActivityRate, limit int) []activityRateJSON {
	result := []activityRateJSON{}
	for _, rate := range rates[:min(len(rates), limit)] {
		result = append(result, activityRateJSON{
			jsonName(rate.Name), rate.Operations, rate.Opens, rate.Changes, rate.ReadBytes, rate.WrittenBytes, rate.WorkstationCount,
		})
	}
	return result
}

func (a activityJSON) printTables(output io.Writer) {
	printTable := func(nameHeading string, rates []activityRateJSON) {
		printLine(output, "CALLS/S\tOPENS/S\tCHANGES/S\tREAD/S\tWRITTEN/S\tHOSTS\t%s", nameHeading)
		for _, rate := range rates {
			printLine(output, "%.1f\t%.1f\t%.1f\t%s\t%s\t%d\t%s", rate.Operations, rate.Opens, rate.Changes,
				formatSize(int64(rate.ReadBytes)), formatSize(int64(rate.WrittenBytes)), rate.WorkstationCount, formatName(string(rate.Name)))
		}
	}
	printTable("PATH", a.Paths)
	printLine(output, "")
	printTable("WORKSTATION", a.Workstations)
	if !a.IsComplete {
		printLine(output, "\nSome workstations did not answer.")
	}
}
