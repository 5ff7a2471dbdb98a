// Package model is the sequential specification of one path, against which its history is linearized.
package model

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"github.com/pumalo/pumalo/test/robustness/history"
)

type state struct {
	value history.Value
	size  int64
}

// Register is a compare-and-swap register that starts as history.Absent. Its inputs are the results of Convert.
var Register = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(current, input, _ any) (bool, any) {
		return applyOperation(current.(state), input.(*history.Operation))
	},
	DescribeOperation: func(input, _ any) string { return input.(*history.Operation).String() },
	DescribeState:     func(current any) string { return fmt.Sprint(current.(state).value) },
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
	if holds && operation.IsChange() {
		return true, state{operation.Value, operation.Size}
	}
	return holds || operation.Outcome == history.Unknown, current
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
	return converted
}
