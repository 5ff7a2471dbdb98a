package fusechannel

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

const (
	fileNodeID  = 2
	testTimeout = time.Minute
)

// testFileSystem has one file, named "file", and passes the lookups of other names to onLookup.
type testFileSystem struct {
	fuse.RawFileSystem
	channel               *Channel
	directory             string
	content               []byte
	readCount, flushCount atomic.Int32
	onWrite               atomic.Pointer[func(requestID uint64)]
	onLookup              func(channel *Channel, name string, interrupt <-chan struct{})
}

func (f *testFileSystem) Lookup(interrupt <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name != "file" {
		f.onLookup(f.channel, name, interrupt)
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = fileNodeID, fuse.Attr{Mode: syscall.S_IFREG | 0o644, Size: uint64(len(f.content)), Nlink: 1}
	out.SetAttrTimeout(time.Hour)
	return fuse.OK
}

func (f *testFileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}

// Read alternates between the two kinds of result.
func (f *testFileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	data := f.content[input.Offset:min(int(input.Offset)+int(input.Size), len(f.content))]
	if f.readCount.Add(1)%2 == 0 {
		return fuse.ReadResultData(data), fuse.OK
	}
	return fuse.ReadResultVector([][]byte{data[:len(data)/3], data[len(data)/3:]}), fuse.OK
}

// Write accepts only the bytes that the file already has.
func (f *testFileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if onWrite := f.onWrite.Load(); onWrite != nil {
		(*onWrite)(input.Unique)
	}
	if !bytes.HasPrefix(f.content[input.Offset:], data) {
		return 0, fuse.EIO
	}
	return uint32(len(data)), fuse.OK
}

func (f *testFileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status {
	f.flushCount.Add(1)
	return fuse.OK
}

func mountTestFileSystem(t *testing.T, onLookup func(*Channel, string, <-chan struct{})) *testFileSystem {
	f := &testFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), directory: t.TempDir(), content: make([]byte, 3*MaxTransferBytes+1), onLookup: onLookup}
	rand.Read(f.content)
	f.channel = New(f, fuse.MountOptions{Name: "test", FsName: "a,b", MaxBackground: 16, ExplicitDataCacheControl: true})
	if err := f.channel.Mount(f.directory); err != nil {
		testenv.SkipMissing(t, "FUSE is unavailable: %v", err)
	}
	t.Cleanup(func() {
		require.NoError(t, Detach(f.directory))
		<-f.channel.Done()
		require.Equal(t, fuse.EBADF, f.channel.InodeNotify(fileNodeID, 0, 0))
	})
	return f
}

func (f *testFileSystem) checkMissing(name string) error {
	if _, err := os.Stat(f.directory + "/" + name); !os.IsNotExist(err) {
		return fmt.Errorf("stat %s: expected ENOENT, got %w", name, err)
	}
	return nil
}

func TestDataAndNotificationsReachTheKernel(t *testing.T) {
	f := mountTestFileSystem(t, nil)
	requireContent := func(expected []byte) {
		data, err := os.ReadFile(f.directory + "/file")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, data))
	}
	requireContent(f.content)
	require.Equal(t, fuse.OK, f.channel.InodeNotifyStoreCache(fileNodeID, 0, []byte("stored")))
	requireContent(append([]byte("stored"), f.content[len("stored"):]...))
	require.Equal(t, fuse.OK, f.channel.InodeNotify(fileNodeID, 0, 0))
	requireContent(f.content)

	file, err := os.OpenFile(f.directory+"/file", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(f.content)
	require.NoError(t, err)
}

func TestPruneDropsAnInodeOnlyWhileItIsNotInUse(t *testing.T) {
	f := mountTestFileSystem(t, nil)
	if f.channel.PruneNotify([]uint64{fileNodeID}) == fuse.EINVAL {
		testenv.SkipOptional(t, "FUSE_NOTIFY_PRUNE needs Linux 6.18")
	}
	isKnownAfterPrune := func() bool {
		assert.Equal(t, fuse.OK, f.channel.PruneNotify([]uint64{fileNodeID + 1, fileNodeID}))
		return f.channel.InodeNotify(fileNodeID, -1, 0) != fuse.ENOENT
	}
	file, err := os.Open(f.directory + "/file")
	require.NoError(t, err)
	defer file.Close()
	require.True(t, isKnownAfterPrune())
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	require.NoError(t, err)
	require.NotContains(t, path, "deleted")
	require.NoError(t, file.Close())
	require.Eventually(t, func() bool { return !isKnownAfterPrune() }, testTimeout, time.Millisecond) // The RELEASE holds the inode.
}

func TestBlockedHandlersDoNotStopOtherRequests(t *testing.T) {
	const callerCount = 100
	var blockedCount atomic.Int32
	allBlocked := make(chan struct{})
	f := mountTestFileSystem(t, func(channel *Channel, name string, _ <-chan struct{}) {
		if !strings.HasSuffix(name, "0") { // The others depend on the watchdog.
			channel.EnsureReader()
		}
		if blockedCount.Add(1) == callerCount {
			close(allBlocked)
		}
		select {
		case <-allBlocked:
		case <-time.After(testTimeout):
			t.Errorf("only %d of %d requests reached a handler", blockedCount.Load(), callerCount)
		}
	})
	var callers errgroup.Group
	for index := range callerCount {
		callers.Go(func() error { return f.checkMissing(fmt.Sprint(index)) })
	}
	require.NoError(t, callers.Wait())
	require.Eventually(t, func() bool {
		f.channel.readerMutex.Lock()
		defer f.channel.readerMutex.Unlock()
		return f.channel.readerCount == 1
	}, testTimeout, time.Millisecond)
}

func TestReadersThatStartAndEndConcurrentlyKeepTheDeviceOpen(t *testing.T) {
	f := mountTestFileSystem(t, func(channel *Channel, _ string, _ <-chan struct{}) { go channel.EnsureReader() })
	var callers errgroup.Group
	for index := range 4 {
		callers.Go(func() (err error) {
			for start := time.Now(); err == nil && time.Since(start) < time.Second; {
				err = f.checkMissing(fmt.Sprint(index))
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
}

func TestSignalInterruptsABlockedHandler(t *testing.T) {
	started, interrupted := make(chan struct{}), make(chan struct{})
	f := mountTestFileSystem(t, func(_ *Channel, _ string, interrupt <-chan struct{}) {
		close(started)
		select {
		case <-interrupt:
		case <-time.After(testTimeout):
			t.Error("the handler was not interrupted")
		}
		close(interrupted)
	})
	caller := exec.Command("cat", f.directory+"/missing")
	require.NoError(t, caller.Start())
	<-started
	require.NoError(t, caller.Process.Signal(syscall.SIGTERM))
	<-interrupted
	require.Error(t, caller.Wait())
}

func TestMountHelperReturnsTheConnection(t *testing.T) {
	if _, err := exec.LookPath(MountHelper); err != nil || unix.Access("/dev/fuse", unix.W_OK) != nil {
		testenv.SkipMissing(t, "%s or /dev/fuse is unavailable", MountHelper)
	}
	mountTestFileSystem(t, nil) // Skips where mounting is not permitted.
	directory := t.TempDir()
	device, err := mountWithHelper(directory, []string{"ro", `fsname=a\,b`})
	require.NoError(t, err)
	defer unix.Close(device)
	length, err := unix.Read(device, make([]byte, MaxTransferBytes))
	require.NoError(t, Detach(directory))
	require.NoError(t, err)
	require.Positive(t, length, "expected the INIT request")
}

func TestStoppedChannelPassesOnNoClose(t *testing.T) {
	f := mountTestFileSystem(t, nil)
	file, err := os.OpenFile(f.directory+"/file", os.O_WRONLY, 0)
	require.NoError(t, err)
	f.channel.Stop()
	flushCount := f.flushCount.Load()
	_, err = file.Write(f.content[:1])
	require.NoError(t, err)
	require.ErrorIs(t, file.Close(), unix.ENOTCONN)
	require.ErrorIs(t, f.checkMissing("other"), unix.ENOTCONN)
	require.Equal(t, flushCount, f.flushCount.Load())
}
