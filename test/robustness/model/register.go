// Package model is the sequential specification of one path, against which its history is linearized.
package model

import (
	"fmt"
	"path"

	"github.com/anishathalye/porcupine"

	"github.com/pumalo/pumalo/test/robustness/history"
)

type state struct {
	value history.Value
	size  int64
	// uncertainSave is the change that wrote value, if its outcome was unknown and value is unique. It is never a
	// history.Write, which is legal at any time, and would hide the overwrite of the value before it.
	uncertainSave *history.Operation
}

// searchState adds what lets the search skip needless uses of changes with an unknown outcome, whose subsets it would
// otherwise all try. Skipping orders cannot make an illegal history pass.
type searchState struct {
	state
	// followsUnknown reports that the last step was such a change, and wasAbsent that the key was absent before or during
	// that run of them.
	followsUnknown, wasAbsent bool
	hasEnded                  bool
}

// endOfHistory follows every call that returned. The unknown changes after it never took effect.
var endOfHistory = &history.Operation{Method: "end of history"}

// Register is a compare-and-swap register that starts as history.Absent. Its inputs are the results of Convert.
var Register = porcupine.Model{
	Init: func() any { return searchState{} },
	Step: func(current, input, _ any) (bool, any) {
		return applyStep(current.(searchState), input.(*history.Operation))
	},
	DescribeOperation: func(input, _ any) string { return input.(*history.Operation).String() },
	DescribeState:     func(current any) string { return fmt.Sprint(current.(searchState).value) },
}

func applyStep(current searchState, operation *history.Operation) (isLegal bool, next searchState) {
	if current.hasEnded || operation == endOfHistory {
		return true, searchState{hasEnded: true}
	}
	if current.followsUnknown && operation.Kind == history.Write {
		return false, current
	}
	if isLegal, next.state = applyOperation(current.state, operation); operation.Outcome != history.Unknown {
		return isLegal, next
	}
	next.followsUnknown, next.wasAbsent = true, current.wasAbsent || current.value == history.Absent
	return next.state != current.state && (!next.wasAbsent || next.value != history.Absent), next
}

func applyOperation(current state, operation *history.Operation) (isLegal bool, next state) {
	var holds bool
	switch operation.Kind {
	case history.Read:
		holds = current.value == operation.Value
	case history.Stat:
		holds = current.value != history.Absent && current.size == operation.Size
	case history.Exists, history.Remove:
		holds = current.value != history.Absent
	case history.Probe, history.Swap:
		holds = current.value == operation.Expected
	case history.Rename:
		holds = current.value == operation.Expected || current.value == history.Absent
	case history.Write:
		holds = true
	}
	if operation.Outcome == history.Refused {
		// Two empty files are different versions with one value.
		return !holds || operation.Expected == history.Empty, current
	}
	if !operation.IsChange() || !holds && !mayReplaceOwnSave(operation, current.uncertainSave) {
		return holds, current
	}
	next = state{value: operation.Value, size: operation.Size}
	if operation.Outcome == history.Unknown && operation.Kind != history.Write && operation.Value > history.Empty {
		next.uncertainSave = operation
	}
	return true, next
}

// mayReplaceOwnSave reports whether change may replace the value of uncertainSave, which committed after the read of
// change.Expected. On a mount only someone else's save makes a base stale. For a scene, that includes a put of the same process.
func mayReplaceOwnSave(change, uncertainSave *history.Operation) bool {
	return uncertainSave != nil && uncertainSave.Client == change.Client && uncertainSave.Call < change.Call &&
		change.UsesMount() && change.Expected != history.Absent && (uncertainSave.UsesMount() || path.Ext(change.Key) != ".blend")
}

// Convert returns the input of Register for the operations on one key. A change with an unknown outcome never returns,
// so it may be linearized after everything else, where it has no effect on any result.
func Convert(operations []*history.Operation) (converted []porcupine.Operation) {
	clientIDs := map[string]int{}
	for _, operation := range operations {
		if operation.Outcome == history.Failed {
			continue
		}
		if _, isKnown := clientIDs[operation.Client]; !isKnown {
			clientIDs[operation.Client] = len(clientIDs)
		}
		returnTime := operation.Return
		if operation.Outcome == history.Unknown {
			returnTime = history.Infinity
		}
		converted = append(converted, porcupine.Operation{ClientId: clientIDs[operation.Client], Input: operation, Call: int64(operation.Call), Return: int64(returnTime)})
	}
	const endTime = int64(history.Infinity - 1)
	return append(converted, porcupine.Operation{Input: endOfHistory, Call: endTime, Return: endTime})
}
