package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
)

// slowestTestCount tests are listed in the summary.
const slowestTestCount = 30

// event is a line of go test -json.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

type testKey struct{ packagePath, name string }

// reporter prints the events of go test -json as go test without -v would, except that it prints each failure at once.
type reporter struct {
	output, durations io.Writer
	// pendingOutput has the lines of the tests and packages that have not ended.
	pendingOutput map[testKey][]string
	endedTests    []event
	// failureLines and packageLines are repeated in the summary.
	failureLines, packageLines []string
}

func newReporter(output, durations io.Writer) *reporter {
	return &reporter{output: output, durations: durations, pendingOutput: map[testKey][]string{}}
}

func (r *reporter) runCommand(command *exec.Cmd) error {
	command.Stdout = nil
	events, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	r.readEvents(events)
	return command.Wait()
}

func (r *reporter) readEvents(input io.Reader) {
	for reader := bufio.NewReader(input); ; {
		line, err := reader.ReadBytes('\n')
		var decoded event
		if json.Unmarshal(line, &decoded) == nil {
			r.handleEvent(decoded)
		} else {
			fmt.Fprintf(r.output, "%s", line)
		}
		if err != nil {
			return
		}
	}
}

func (r *reporter) handleEvent(e event) {
	key := testKey{e.Package, e.Test}
	switch e.Action {
	case "build-output":
		fmt.Fprint(r.output, e.Output)
	case "output":
		if !strings.HasPrefix(e.Output, "=== ") {
			r.pendingOutput[key] = append(r.pendingOutput[key], e.Output)
		}
	case "pass", "skip", "fail":
		fmt.Fprintf(r.durations, "%.2f\t%s\t%s\t%s\n", e.Elapsed, e.Action, strings.TrimPrefix(e.Package, modulePath), e.Test)
		if e.Test == "" {
			r.reportPackage(e)
		} else {
			r.reportTest(e)
		}
		delete(r.pendingOutput, key)
	}
}

func (r *reporter) reportTest(e event) {
	if r.endedTests = append(r.endedTests, e); e.Action == "fail" {
		fmt.Fprint(r.output, strings.Join(r.pendingOutput[testKey{e.Package, e.Test}], ""))
		r.failureLines = append(r.failureLines, fmt.Sprintf("--- FAIL: %s (%.2fs)\n", e.Test, e.Elapsed))
	}
}

// reportPackage includes the tests that a panic or a timeout has interrupted. The last line is that with ok or FAIL.
func (r *reporter) reportPackage(e event) {
	lines := r.pendingOutput[testKey{e.Package, ""}]
	resultLine := lines[max(len(lines)-1, 0):]
	if r.packageLines = append(r.packageLines, resultLine...); e.Action != "fail" {
		lines = resultLine
	}
	for key, testLines := range r.pendingOutput {
		if key.packagePath == e.Package && key.name != "" && e.Action == "fail" {
			fmt.Fprintf(r.output, "=== INTERRUPTED %s\n%s", key.name, strings.Join(testLines, ""))
		}
	}
	fmt.Fprint(r.output, strings.Join(lines, ""))
}

func (r *reporter) printSummary(hasPassed bool) {
	fmt.Fprintf(r.output, "\nThe slowest of %d tests:\n", len(r.endedTests))
	slices.SortFunc(r.endedTests, func(a, b event) int { return cmp.Compare(b.Elapsed, a.Elapsed) })
	for _, e := range r.endedTests[:min(slowestTestCount, len(r.endedTests))] {
		fmt.Fprintf(r.output, "%6.0fs %s %s\n", e.Elapsed, strings.TrimPrefix(e.Package, modulePath), e.Test)
	}
	slices.SortFunc(r.packageLines, func(a, b string) int { return strings.Compare(b[:1], a[:1]) }) // ok precedes FAIL.
	fmt.Fprint(r.output, "\n", strings.Join(r.failureLines, ""), strings.Join(r.packageLines, ""))
	if !hasPassed {
		fmt.Fprintln(r.output, "FAIL")
	}
}
