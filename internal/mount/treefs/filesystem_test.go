package treefs

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/testenv"
)

const readDistance = 16 << 20

// stallingFileSystem has one file, whose READs beyond readDistance wait until resumed is closed.
type stallingFileSystem struct {
	fuse.RawFileSystem
	channel          *fusechannel.Channel
	stalled, resumed chan struct{}
}

var fileAttributes = fuse.Attr{Mode: syscall.S_IFREG | 0o644, Size: 1 << 40, Nlink: 1}

func (*stallingFileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	out.NodeId, out.Attr = fuse.FUSE_ROOT_ID+1, fileAttributes
	return fuse.OK
}

func (*stallingFileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if out.Attr = fileAttributes; input.NodeId == fuse.FUSE_ROOT_ID {
		out.Attr = NewSyntheticAttributes(fuse.FUSE_ROOT_ID)
	}
	return fuse.OK
}

func (f *stallingFileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if input.Offset >= readDistance && input.Offset%readDistance == 0 {
		f.channel.EnsureReader()
		f.stalled <- struct{}{}
		<-f.resumed
	}
	return fuse.ReadResultData(buffer), fuse.OK
}

func TestStalledReadsLeaveRequestSlotsForACachedFile(t *testing.T) {
	const stalledCount = 600
	f := &stallingFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), stalled: make(chan struct{}, stalledCount), resumed: make(chan struct{})}
	f.channel = fusechannel.New(f, Config{SocketPath: "test"}.NewMountOptions())
	directory := t.TempDir()
	if err := f.channel.Mount(directory); err != nil {
		testenv.SkipMissing(t, "FUSE is unavailable: %v", err)
	}
	defer func() { assert.NoError(t, fusechannel.Detach(directory)) }()
	file, err := os.Open(directory + "/file")
	require.NoError(t, err)
	defer file.Close()
	read := func(offset int64) {
		_, err := file.ReadAt(make([]byte, 4096), offset)
		assert.NoError(t, err)
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(f.resumed)
	for index := range int64(stalledCount) {
		readers.Go(func() { read((index + 1) * readDistance) })
		select {
		case <-f.stalled:
		case <-time.After(time.Minute):
			t.Fatalf("the kernel sends no READ while %d are unanswered", index)
		}
	}
	read(0)
}
