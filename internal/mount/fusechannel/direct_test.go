package fusechannel

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptReachesOnlyItsOwnDirectCall(t *testing.T) {
	isClosed := func(interrupt <-chan struct{}) bool {
		select {
		case <-interrupt:
			return true
		default:
			return false
		}
	}
	var call directCall
	first := call.begin(2)
	require.False(t, call.tryInterrupt(4))
	require.False(t, isClosed(first))
	require.True(t, call.tryInterrupt(2))
	require.False(t, call.tryInterrupt(2), "a repeated interrupt")
	require.True(t, isClosed(first))
	call.end()

	second := call.begin(4)
	call.end()
	require.False(t, call.tryInterrupt(4), "after the reply")
	require.False(t, isClosed(second))
}

func TestPanicInADirectCallFailsOnlyThatCall(t *testing.T) {
	f := mountTestFileSystem(t, func(*Channel, string, <-chan struct{}) { panic("expected by the test") })
	_, err := os.Stat(f.directory + "/other")
	require.ErrorIs(t, err, syscall.EIO)
	_, err = os.Stat(f.directory + "/file")
	require.NoError(t, err)
}
