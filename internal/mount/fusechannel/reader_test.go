package fusechannel

import (
	"bytes"
	"log"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
)

// initDelayer is a debug log that delays the handler of INIT, and counts the readers at the end of the delay.
type initDelayer struct {
	channel     *Channel
	readerCount atomic.Int32
}

func (d *initDelayer) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(": INIT ")) {
		time.Sleep(10 * watchdogInterval)
		d.channel.EnsureReader() // The watchdog may be late on a loaded machine.
		d.channel.readerMutex.Lock()
		defer d.channel.readerMutex.Unlock()
		d.readerCount.Store(int32(d.channel.readerCount))
	}
	return len(line), nil
}

func TestSlowInitStartsNoSecondReader(t *testing.T) {
	delayer, directory := new(initDelayer), t.TempDir()
	options := fuse.MountOptions{Name: "test", FsName: "test", Debug: true, Logger: log.New(delayer, "", 0)}
	delayer.channel = New(fuse.NewDefaultRawFileSystem(), options)
	if err := delayer.channel.Mount(directory); err != nil {
		testenv.SkipMissing(t, "FUSE is unavailable: %v", err)
	}
	require.NoError(t, Detach(directory))
	<-delayer.channel.Done()
	require.EqualValues(t, 1, delayer.readerCount.Load())
}
