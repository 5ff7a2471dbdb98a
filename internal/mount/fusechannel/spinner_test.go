package fusechannel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitPredictorSeparatesOpcodes(t *testing.T) {
	var predictor waitPredictor
	recordSaves := func() {
		for range maxSpinCredit {
			predictor.recordWait(opcodeLookup, 20*time.Microsecond)
			predictor.recordWait(opcodeRelease, 15*time.Millisecond)
		}
	}
	recordSaves()
	require.True(t, predictor.expectsShortWait(opcodeLookup))
	require.False(t, predictor.expectsShortWait(opcodeRelease))

	predictor.recordWait(opcodeRelease, 20*time.Microsecond)
	require.False(t, predictor.expectsShortWait(opcodeRelease), "after one short wait")
	for range maxSpinCredit {
		predictor.recordWait(opcodeRelease, 20*time.Microsecond)
	}
	require.True(t, predictor.expectsShortWait(opcodeRelease), "during a load")
	recordSaves()
	require.False(t, predictor.expectsShortWait(opcodeRelease), "after the load")
	require.False(t, predictor.expectsShortWait(4096), "an unknown opcode")
}
