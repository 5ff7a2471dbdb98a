package main

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"
)

// outcome is what a client knows of a write.
type outcome uint8

const (
	outcomeUnknown outcome = iota // in progress, timed out or killed: it may apply at any later time
	outcomeApplied
	outcomeStale  // refused because the expected content was not current
	outcomeFailed // refused with the promise that nothing was changed
)

// registerOperation is a compare-and-swap on one path. A read is an applied one that changes nothing.
type registerOperation struct {
	expected, replacement contentID
	outcome               outcome
	callTime, returnTime  int64 // logical
	isRename              bool  // also applies if the file was deleted, since it then replaces nothing
}

func newRead(content contentID, callTime, returnTime int64) *registerOperation {
	return &registerOperation{expected: content, replacement: content, outcome: outcomeApplied, callTime: callTime, returnTime: returnTime}
}

// registerModel is P1 and P2 for one path. A nil input ends the history. Writes of unknown outcome that never applied
// are ordered after it, rather than tried at every position.
var registerModel = porcupine.Model{
	Init: func() any { return absentContent },
	Step: func(state, input, _ any) (bool, any) {
		operation, isOperation := input.(registerOperation)
		isMatch := state == operation.expected || operation.isRename && state == absentContent
		switch {
		case !isOperation || state == nil:
			return true, nil
		case operation.outcome == outcomeStale:
			return !isMatch, state
		default:
			return isMatch, operation.replacement
		}
	},
}

// isLinearizable judges operations as they were known at endTime.
func isLinearizable(operations []*registerOperation, endTime int64) bool {
	history := []porcupine.Operation{{Call: endTime + 1, Return: endTime + 1}}
	for _, operation := range operations {
		known := *operation
		if known.outcome == outcomeUnknown || known.returnTime > endTime {
			known.outcome, known.returnTime = outcomeUnknown, math.MaxInt64
		}
		if operation.outcome != outcomeFailed && known.callTime <= endTime {
			history = append(history, porcupine.Operation{Input: known, Call: known.callTime, Return: known.returnTime})
		}
	}
	return porcupine.CheckOperations(registerModel, history)
}

// checkRegister names the first operation whose result no order of operations explains.
func checkRegister(operations []*registerOperation, now int64) error {
	if isLinearizable(operations, now) {
		return nil
	}
	failureTime := int64(sort.Search(int(now), func(endTime int) bool { return !isLinearizable(operations, int64(endTime)) }))
	index := slices.IndexFunc(operations, func(operation *registerOperation) bool { return operation.returnTime == failureTime })
	return fmt.Errorf("the history is not linearizable from operation %+v", *operations[index])
}

// growingSet checks a collection to which distinct elements are only added: a directory, or an appended file.
type growingSet map[contentID]*setElement

type setElement struct {
	isRefused   bool
	visibleTime int64 // when it was first acknowledged or read; zero if never
}

func (e *setElement) markVisible(now int64) {
	if e.visibleTime == 0 {
		e.visibleTime = now
	}
}

// checkRead judges the result of a read that ran from callTime to returnTime.
func (s growingSet) checkRead(elements []contentID, callTime, returnTime int64) error {
	sorted := slices.Sorted(slices.Values(elements))
	for index, content := range sorted {
		switch element := s[content]; {
		case element == nil:
			return fmt.Errorf("element %d was never added", content)
		case element.isRefused:
			return fmt.Errorf("element %d is present although its write was refused", content)
		case index > 0 && sorted[index-1] == content:
			return fmt.Errorf("element %d is present twice", content)
		default:
			element.markVisible(returnTime)
		}
	}
	for content, element := range s {
		if _, isPresent := slices.BinarySearch(sorted, content); !isPresent && element.visibleTime != 0 && element.visibleTime < callTime {
			return fmt.Errorf("element %d is missing although it was acknowledged or read earlier", content)
		}
	}
	return nil
}
