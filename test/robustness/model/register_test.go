package model

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// exhaustiveRegister is Register without the skipped orders.
var exhaustiveRegister = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(current, input, _ any) (bool, any) {
		operation := input.(*history.Operation)
		isLegal, next := applyOperation(current.(state), operation)
		return isLegal || operation.Outcome == history.Unknown || operation == endOfHistory, next
	},
}

func drawOperation(random *rand.Rand) *history.Operation {
	const valueCount = 4
	kinds := []history.Kind{history.Read, history.Stat, history.Exists, history.Swap, history.Rename, history.Write, history.Remove}
	operation := &history.Operation{
		Kind: kinds[random.IntN(len(kinds))], Value: history.Value(random.IntN(valueCount)), Expected: history.Value(random.IntN(valueCount)),
		Call: time.Duration(random.IntN(20)), Outcome: history.Succeeded, Method: []string{"mount call", "client call"}[random.IntN(2)],
	}
	if operation.Kind == history.Remove {
		operation.Value = history.Absent
	}
	if operation.IsChange() {
		operation.Outcome = []history.Outcome{history.Succeeded, history.Refused, history.Unknown, history.Unknown}[random.IntN(4)]
	}
	if operation.Kind == history.Write && operation.Outcome == history.Refused {
		operation.Outcome = history.Failed
	}
	operation.Size, operation.Return = int64(operation.Value), operation.Call+time.Duration(random.IntN(5))
	return operation
}

func TestSkippedOrdersChangeNoVerdict(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 60_000 {
		operations := make([]*history.Operation, 1+random.IntN(10))
		for index := range operations {
			operations[index] = drawOperation(random)
		}
		expected := porcupine.CheckOperations(exhaustiveRegister, Convert(operations))
		require.Equal(t, expected, porcupine.CheckOperations(Register, Convert(operations)), "%v", operations)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 10_000)
}
