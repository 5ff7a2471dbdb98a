package taskstats

import (
	"cmp"
	"slices"
	"time"
)

// These keep the JSON of a Report within one message of the task socket.
const (
	maxReportedFileCount   = 10
	maxReportedSourceCount = 128
	maxReportedPathBytes   = 400
)

// Row has the sums of one kind of call, file or source.
type Row struct {
	Name      string        `json:"name"`
	CallCount int64         `json:"call_count"`
	Duration  time.Duration `json:"nanoseconds"`
	ReadBytes int64         `json:"read_bytes"`
	// AheadBytes is the part of a source's ReadBytes that was loaded before the task asked for it.
	AheadBytes int64 `json:"ahead_bytes"`
}

// Report is the result of a Recording. Each list has the longest Duration first.
type Report struct {
	Operations []Row `json:"operations"`
	Files      []Row `json:"files"`
	Sources    []Row `json:"sources"`
}

// SumRows returns the total of rows under name.
func SumRows(name string, rows ...Row) Row {
	sum := Row{Name: name}
	for _, row := range rows {
		sum.CallCount += row.CallCount
		sum.Duration += row.Duration
		sum.ReadBytes += row.ReadBytes
		sum.AheadBytes += row.AheadBytes
	}
	return sum
}

type rowTable map[string]Row

func (t rowTable) addRow(name string, row Row) { t[name] = SumRows(name, t[name], row) }

func (t rowTable) sortRows() []Row {
	rows := make([]Row, 0, len(t))
	for _, row := range t {
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Duration, a.Duration), cmp.Compare(b.ReadBytes, a.ReadBytes), cmp.Compare(a.Name, b.Name))
	})
	return rows
}

// BuildReport returns what has been recorded so far.
func (r *Recording) BuildReport() Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	files, sources := r.files.sortRows(), r.sources.sortRows()
	files = files[:min(len(files), maxReportedFileCount)]
	for index, file := range files {
		if excess := len(file.Name) - maxReportedPathBytes; excess > 0 {
			files[index].Name = "..." + file.Name[excess:]
		}
	}
	if len(sources) > maxReportedSourceCount {
		sources = append(sources[:maxReportedSourceCount], SumRows("other sources", sources[maxReportedSourceCount:]...))
	}
	return Report{Operations: r.operations.sortRows(), Files: files, Sources: sources}
}
