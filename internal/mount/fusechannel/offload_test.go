package fusechannel

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyALargeWriteBesideAnotherCallerIsOffloaded(t *testing.T) {
	r := &reader{Channel: new(Channel), lastThreadID: 1}
	isOffloaded := func(threadID, size uint32) bool {
		request := fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcodeWrite, Caller: fuse.Caller{Pid: threadID}}, Size: size}
		return r.shouldOffload(&request.InHeader)
	}
	require.False(t, isOffloaded(1, MaxTransferBytes))
	require.False(t, isOffloaded(2, 4096))
	require.True(t, isOffloaded(2, MaxTransferBytes))
}

func TestPauseWaitsForAnOffloadedWrite(t *testing.T) {
	f := mountTestFileSystem(t, func(*Channel, string, <-chan struct{}) {})
	requestIDs, resume := make(chan uint64), make(chan struct{})
	onWrite := func(requestID uint64) {
		requestIDs <- requestID
		<-resume
	}
	f.onWrite.Store(&onWrite)
	file, err := os.OpenFile(f.directory+"/file", os.O_WRONLY|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	runtime.LockOSThread() // The writes come from other threads.
	defer runtime.UnlockOSThread()
	for isOffloaded := false; !isOffloaded; { // A surplus reader may have seen the writer's thread last.
		require.NoError(t, f.checkMissing("before"))
		results := make(chan error)
		go func() {
			_, err := file.WriteAt(bytes.Clone(f.content[:MaxTransferBytes/2]), 0)
			results <- err
		}()
		requestID := <-requestIDs
		isOffloaded = f.channel.offloaded.getElement(requestID).Load() == requestID
		require.NoError(t, f.checkMissing("during"))
		ctx, cancel := context.WithTimeout(t.Context(), 10*gatePollInterval)
		pauseErr := f.channel.Pause(ctx)
		cancel()
		f.channel.Unpause()
		resume <- struct{}{}
		require.NoError(t, <-results)
		require.Error(t, pauseErr)
	}
	require.NoError(t, f.channel.Pause(t.Context()))
	f.channel.Unpause()
}
