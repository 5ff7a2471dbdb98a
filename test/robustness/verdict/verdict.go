// Package verdict judges a recorded history against the promises in docs/guarantees.md. It imports no product code.
package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/test/robustness/history"
)

const maxPrintedViolationCount = 10 // for each rule

// Violation is one result that a rule forbids.
type Violation struct {
	Rule   string
	Detail string
}

// Report is the result of Check.
type Report struct {
	Violations []Violation
	operations []*history.Operation
}

// Check judges operations, which are ordered by Call. It writes a diagram of each key that is not linearizable to
// evidenceDirectory.
func Check(operations []*history.Operation, evidenceDirectory string) Report {
	report := Report{operations: operations}
	faults := timeline(selectKinds(operations, history.Fault))
	for _, result := range []struct {
		rule    string
		details []string
	}{
		{"complete history", checkCompleteness(operations)},
		{"P1, P2: linearizable", checkLinearizability(collectRegisters(operations), evidenceDirectory)},
		{"P1, P2: appends", checkLogs(operations, evidenceDirectory)},
		{"live logs", checkLiveLogs(operations)},
		{"P1: a new pinned mount is current", checkPins(operations)},
		{"P2: refused saves are kept", checkRefusedSaves(operations, faults)},
		{"P2: one line of versions", checkVersionLines(operations)},
		{"P3: valid content and documented errors", checkErrors(operations, faults)},
		{"no failure without a fault", checkErrorsHaveFaults(operations, faults)},
		{"P3: descriptors keep their version", checkDescriptors(operations)},
		{"P3: pinned reads", checkPinnedReads(operations)},
		{"P1, P3: a task sees the tree of its start", checkTaskViews(operations)},
		{"P3: one commit index for each task", checkTaskIndexes(operations)},
		{"tasks start", checkTaskStarts(operations, faults)},
		{"P3: last-known is monotonic", checkLastKnownReads(operations, faults)},
		{"P4: retained versions are readable", checkRetainedReads(operations, faults)},
		{"P5: without a majority", checkMajorityLoss(operations)},
		{"exclusive locks", checkLocks(operations, faults)},
	} {
		for _, detail := range result.details {
			report.Violations = append(report.Violations, Violation{result.rule, detail})
		}
	}
	return report
}

// checkCompleteness rejects a history that would pass for lack of evidence.
func checkCompleteness(operations []*history.Operation) []string {
	var lastChange *history.Operation
	for _, operation := range operations {
		if operation.IsChange() && operation.Outcome == history.Succeeded {
			lastChange = operation
		}
	}
	if lastChange == nil {
		return []string{"no change was acknowledged"}
	}
	if audits := selectKinds(operations, history.Audit); len(audits) == 0 || audits[len(audits)-1].Call < lastChange.Call {
		return []string{"no audit was completed after " + lastChange.String()}
	}
	return nil
}

// String returns the number of operations by method and result, followed by the violations.
func (r Report) String() string {
	counts := map[string]map[string]int{}
	for _, operation := range r.operations {
		row := fmt.Sprintf("%-17s %s", operation.Kind, operation.Method)
		if counts[row] == nil {
			counts[row] = map[string]int{}
		}
		counts[row][strings.TrimSuffix(string(operation.Outcome)+"/"+operation.ErrorCode, "/")]++
	}
	var text strings.Builder
	for _, row := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%-48s %s\n", row, strings.TrimPrefix(fmt.Sprint(counts[row]), "map"))
	}
	countsByRule := map[string]int{}
	for _, violation := range r.Violations {
		if countsByRule[violation.Rule]++; countsByRule[violation.Rule] <= maxPrintedViolationCount {
			fmt.Fprintf(&text, "VIOLATION of %q: %s\n", violation.Rule, violation.Detail)
		}
	}
	fmt.Fprintf(&text, "%d operations, %d violations\n", len(r.operations), len(r.Violations))
	return text.String()
}

func selectKinds(operations []*history.Operation, kinds ...history.Kind) (selected []*history.Operation) {
	for _, operation := range operations {
		if slices.Contains(kinds, operation.Kind) {
			selected = append(selected, operation)
		}
	}
	return selected
}

func groupByKey(operations []*history.Operation, kinds ...history.Kind) map[string][]*history.Operation {
	groups := map[string][]*history.Operation{}
	for _, operation := range selectKinds(operations, kinds...) {
		groups[operation.Key] = append(groups[operation.Key], operation)
	}
	return groups
}
