package production

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"
)

// WriteText prints the report as tables. Only the JSON form has Counters and the figures of each mount.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s on %d mounts, seconds\tcount\tp50\tp90\tp99\tslowest\tlimit\tcounted as\n", r.Workload, r.MountCount)
	for _, m := range r.Measurements {
		fmt.Fprintf(table, "%s\t%d\t%.3f\t%.3f\t%.3f\t%.3f\t", m.Name, m.Count, m.P50Milliseconds/1000, m.P90Milliseconds/1000, m.P99Milliseconds/1000, m.MaxMilliseconds/1000)
		if limit, hasLimit := r.Limits[m.Name]; hasLimit {
			fmt.Fprintf(table, "%.3f\t%s\n", limit.Seconds, limit.Method)
		} else {
			fmt.Fprint(table, "\t\n")
		}
	}
	r.writeShares(table)
	for series, timeline := range r.Timelines {
		fmt.Fprintf(table, "\n%ss from second\tdue/s\tcompleted/s\tp50\tp99\n", series)
		for _, i := range timeline {
			fmt.Fprintf(table, "%.0f\t%.0f\t%.0f\t%.3f\t%.3f\n", i.StartSeconds, i.DuePerSecond, i.CompletedPerSecond, i.P50Seconds, i.P99Seconds)
		}
	}
	if len(r.Calls) > 0 {
		fmt.Fprint(table, "\nmethod\tcalls of a peer\tmean ms\n")
	}
	for _, calls := range r.Calls {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\n", calls.Method, calls.Count, calls.MeanMilliseconds)
	}
	fmt.Fprintln(table)
	r.WriteSummary(table)
	for _, cause := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(table, "%s\t%d\n", cause, r.ErrorCounts[cause])
	}
	if len(r.MountErrorCounts) > 0 {
		fmt.Fprintln(table, "mounts with errors:", slices.Sorted(maps.Keys(r.MountErrorCounts)))
	}
	if len(r.MissingMounts) > 0 {
		fmt.Fprintln(table, "missing mounts:", r.MissingMounts)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(table, "note:", strconv.Quote(note))
	}
	return table.Flush()
}

// writeShares prints one column for each element of Shares.
func (r *Report) writeShares(table io.Writer) {
	if len(r.Shares) == 0 {
		return
	}
	writeRow := func(title string, formatCell func(Shares) string) {
		fmt.Fprint(table, title)
		for _, shares := range r.Shares {
			fmt.Fprint(table, "\t", formatCell(shares))
		}
		fmt.Fprintln(table)
	}
	writeRow("\nfirst 90% and last 1% of the mounts", func(s Shares) string { return s.Name })
	writeRow("slowest "+r.RankedSeries+", seconds", func(s Shares) string { return fmt.Sprintf("%.3f", s.SlowestSeconds) })
	for _, definition := range shareDefinitions {
		writeRow(definition.description, func(s Shares) string {
			if value, isKnown := s.Figures[definition.name]; isKnown {
				return fmt.Sprintf("%.1f", value)
			}
			return "-"
		})
	}
}
