// Package fusechannel carries requests between the kernel and a fuse.RawFileSystem, in place of fuse.Server.
//
// Waking a thread on an idle core costs several times more than the rest of a FUSE round trip, and fuse.Server pays
// that twice per request. A Channel has one reader (reader.go), which runs on the core of a lone caller (follower.go)
// and otherwise spins briefly if the next request is likely to follow at once (spinner.go). journal/fuse-round-trip.md has the measurements.
package fusechannel

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

// MaxTransferBytes is the largest READ or WRITE.
const MaxTransferBytes = 1 << 20

// Channel is the kernel connection of one mount.
type Channel struct {
	options      fuse.MountOptions
	fileSystem   fuse.RawFileSystem
	protocol     *fuse.ProtocolServer
	capabilities atomic.Uint64

	// device is /dev/fuse, non-blocking. It is closed, under deviceMutex, once every reader has ended.
	device      int
	deviceMutex sync.RWMutex
	stopped     chan struct{}

	isStopping atomic.Bool
	// mountingThreadID is the thread that runs disablePollRequests, or zero.
	mountingThreadID atomic.Uint32

	readerMutex sync.Mutex // A new reader is added to both counts under it.
	readerCount int        // with the handlers of offloaded requests
	// directCalls has that of each running reader. readerMutex guards it.
	directCalls map[*directCall]struct{}
	// availableCount is the number of readers that are outside a handler.
	availableCount atomic.Int32
	// largeReadCount is the number of running handlers of READs of at least maxInlineReadBytes.
	largeReadCount atomic.Int32
	// isLargeReadBlocked is set from when a handler blocks beside those, until the last of them ends.
	isLargeReadBlocked atomic.Bool
	follower           follower
	waitPredictor      waitPredictor
	postponed          postponedWork
	offloaded          offloadedRequests
	watchdog           watchdog
	gate               gate

	// Journal has the state of the connection. It is nil without a keeper.
	Journal *journal.Journal
	keeper  *keeper.Client
	// kept is nil until the keeper has the connection.
	kept atomic.Pointer[keeper.Connection]
	// freeSlots are those of readers that have ended. readerMutex guards them.
	freeSlots []journal.Buffer
}

// New returns a Channel for fileSystem, whose Init and OnUnmount it never calls. Of the options that concern
// mounting, not the protocol, it uses Name, FsName, AllowOther and Options.
func New(fileSystem fuse.RawFileSystem, options fuse.MountOptions) *Channel {
	options.MaxWrite, options.Logger = MaxTransferBytes, cmp.Or(options.Logger, log.Default())
	if options.EnableAcl { // The umask does not apply under a default ACL, so the file system applies it.
		options.ExtraCapabilities |= fuse.CAP_DONT_MASK
	}
	c := &Channel{options: options, fileSystem: fileSystem, directCalls: map[*directCall]struct{}{}, device: -1, stopped: make(chan struct{})}
	c.protocol = fuse.NewProtocolServer(adapter{fileSystem, c}, &options)
	return c
}

// Mount mounts the file system at directory, and serves it until it is unmounted. It may be called once.
func (c *Channel) Mount(directory string) (err error) {
	if err := c.watchdog.open(); err != nil {
		return fmt.Errorf("mount %q: %w", directory, errors.Join(err, c.Journal.Close()))
	}
	if c.device, err = mountDevice(directory, &c.options); err != nil {
		return errors.Join(fmt.Errorf("mount %q: %w", directory, err), c.watchdog.timer.Close(), c.Journal.Close())
	}
	err = cmp.Or(os.NewSyscallError("fcntl", unix.SetNonblock(c.device, true)), c.addToKeeper())
	c.EnsureReader()
	go c.runWatchdog()
	if err := cmp.Or(err, c.disablePollRequests(directory)); err != nil {
		return errors.Join(fmt.Errorf("mount %q: %w", directory, err), Detach(directory))
	}
	return nil
}

// GetCapabilities returns the fuse.CAP flags that both the kernel and the options have.
func (c *Channel) GetCapabilities() uint64 { return c.capabilities.Load() }

// EnforcesACLs reports whether the connection has negotiated POSIX ACLs, which an earlier process may have decided.
func (c *Channel) EnforcesACLs() bool { return c.options.EnableAcl }

func (c *Channel) closeDevice() {
	c.deviceMutex.Lock()
	defer c.deviceMutex.Unlock()
	_ = errors.Join(unix.Close(c.device), c.watchdog.timer.Close()) // The connection has already ended.
	c.device = -1
	if kept := c.kept.Load(); kept != nil {
		kept.Close()
	}
	close(c.stopped)
}

// Done is closed once the file system is unmounted, its last descriptor is closed and every handler has returned.
func (c *Channel) Done() <-chan struct{} { return c.stopped }

// disablePollRequests provokes a POLL request, which go-fuse answers with ENOSYS so that the kernel sends no other.
// Go's runtime would otherwise make the first one while it holds a processor, which can deadlock a process that
// uses its own mount.
func (c *Channel) disablePollRequests(directory string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	c.mountingThreadID.Store(uint32(unix.Gettid()))
	defer c.mountingThreadID.Store(0)
	descriptor, err := unix.Open(filepath.Join(directory, ".go-fuse-epoll-hack"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	return os.NewSyscallError("close", unix.Close(descriptor))
}
