package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// Report is the result of one benchmark run.
type Report struct {
	Workload     string        `json:"workload"`
	Seed         uint64        `json:"seed"`
	MountCount   int           `json:"mount_count"`
	Measurements []Measurement `json:"measurements"`
	// Values holds figures that are particular to the workload.
	Values           map[string]float64 `json:"values,omitempty"`
	Failures         map[Failure]int    `json:"failures"`
	WrongAnswerCount int                `json:"wrong_answer_count"`
	ErrorCount       int                `json:"error_count"`
	// Examples describes the first few failures of each kind.
	Examples []string `json:"examples,omitempty"`
}

// Measurement summarizes one class of operations.
type Measurement struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// PerSecond is zero for a class that has no phase of its own.
	PerSecond       float64 `json:"per_second,omitempty"`
	BytesPerSecond  float64 `json:"bytes_per_second,omitempty"`
	P50Milliseconds float64 `json:"p50_ms"`
	P90Milliseconds float64 `json:"p90_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

// GetMeasurement returns the named measurement, or a zero one if no such operation ran.
func (r *Report) GetMeasurement(name string) Measurement {
	for _, measurement := range r.Measurements {
		if measurement.Name == name {
			return measurement
		}
	}
	return Measurement{}
}

// Err returns an error if the run had a wrong answer or a failed operation.
func (r *Report) Err() error {
	if r.WrongAnswerCount+r.ErrorCount == 0 {
		return nil
	}
	return fmt.Errorf("%s had %d wrong answers and %d errors", r.Workload, r.WrongAnswerCount, r.ErrorCount)
}

// WriteText prints the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\tcount\tp50 ms\tp99 ms\tmax ms\trate\n", r.Workload)
	for _, m := range r.Measurements {
		rate := ""
		if m.BytesPerSecond > 0 {
			rate = humanize.Bytes(uint64(m.BytesPerSecond)) + "/s"
		} else if m.PerSecond > 0 {
			rate = fmt.Sprintf("%.1f/s", m.PerSecond)
		}
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\t%s\n", m.Name, m.Count, m.P50Milliseconds, m.P99Milliseconds, m.MaxMilliseconds, rate)
	}
	fmt.Fprintln(table)
	r.WriteSummary(table)
	return table.Flush()
}

// WriteSummary prints the values and the failures, as tab-separated rows.
func (r *Report) WriteSummary(table io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Values)) {
		fmt.Fprintf(table, "%s\t%s\n", name, humanize.CommafWithDigits(r.Values[name], 2))
	}
	fmt.Fprintf(table, "wrong answers\t%d\nerrors\t%d\n", r.WrongAnswerCount, r.ErrorCount)
	for _, failure := range slices.Sorted(maps.Keys(r.Failures)) {
		if count := r.Failures[failure]; count > 0 {
			fmt.Fprintf(table, "  %s\t%d\n", failure, count)
		}
	}
	for _, example := range r.Examples {
		fmt.Fprintln(table, strconv.Quote(example))
	}
}
