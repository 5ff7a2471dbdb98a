package mount

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
)

// The kernel sends one write call as several WRITE requests if it is large, has many segments or goes through the page
// cache. No request says that another follows, so the call's length comes from /proc. The requests of an append are joined
// before they reach package openfile, because another workstation's append could commit between them.

const (
	// maxPartialAppendBytes limits the memory of the calls that are being joined. A longer call is not joined.
	maxPartialAppendBytes = 128 << 20
	// minSplitBytes is the size of the smallest request that is full: it has one byte in each page.
	minSplitBytes = 256
	// partialAppendTimeout is how long a thread that is running may take for its next request.
	partialAppendTimeout = 10 * time.Second
)

// partialAppend is the requests of a write call that have arrived so far. The kernel has been told that they succeeded.
type partialAppend struct {
	handle     *openfile.Handle
	caller     openfile.Caller
	systemCall string
	offset     int64
	// The capacity of data is the length of the call.
	data []byte
	// requestTime is when the last request arrived.
	requestTime time.Time
}

// appendState has the partial append of an inode, on which the kernel runs one append at a time.
type appendState struct {
	mu      sync.Mutex
	partial atomic.Pointer[partialAppend] // changes under mu
	// reservedBytes is the share of fileSystem.partialAppendBytes that partial holds.
	reservedBytes int64
	// record says that partial has bytes which would be lost with this process.
	record journal.Record
	// unjoinedEnd is the offset after the last request, if that may have begun a call of unknown length.
	unjoinedEnd int64
}

// append serves a WRITE on a descriptor with O_APPEND.
func (r *request) append(handle *openfile.Handle, input *fuse.WriteIn, data []byte) error {
	state, offset := &r.Inode.State.appends, int64(input.Offset)
	state.mu.Lock()
	defer state.mu.Unlock()
	if p := state.partial.Load(); p != nil && p.handle == handle && p.caller.ThreadID == r.Caller.Pid && p.offset+int64(len(p.data)) == offset {
		if len(p.data)+len(data) < cap(p.data) {
			p.data, p.requestTime = append(p.data, data...), time.Now()
			return nil
		}
		// After an error the call returns the length of p.data, which therefore stays.
		defer r.releaseAppendBytesLocked()
		if err := handle.Write(r, p.caller, append(p.data, data...), p.offset, openfile.WriteAppending); err != nil {
			return err
		}
		if state.partial.Store(nil); handle.Caching != openfile.BypassPages {
			// A READ between the requests has cached zeros for the earlier ones. The kernel locks only pages of this request.
			r.fs.Kernel.InodeNotify(r.Inode.ID, p.offset, int64(len(p.data)))
		}
		return r.syncAfterWrite(handle, input)
	}
	r.writePartialAppendLocked()
	mode := openfile.WriteAppending
	end, pageSize := offset+int64(len(data)), os.Getpagesize()
	isFull := len(data) > fusechannel.MaxTransferBytes-pageSize || (handle.Caching != openfile.BypassPages && end%int64(pageSize) == 0)
	mayBeContinuation := offset > 0 && offset == state.unjoinedEnd
	if state.unjoinedEnd = 0; isFull || len(data) >= minSplitBytes || offset != handle.GetState().Size {
		switch call := process.ReadWriteCall(r.Caller.Pid, offset); {
		case call.Flags&unix.RWF_NOAPPEND != 0:
			mode = openfile.WriteAtOffset
		case call.Length <= int64(len(data)) && call.Length > 0, call.Length > maxPartialAppendBytes, !isFull && !call.IsVectored:
		case call.Length == 0 || mayBeContinuation:
			state.unjoinedEnd = end
		default:
			return r.beginPartialAppendLocked(input.Fh, call, data, offset)
		}
	}
	if err := handle.Write(r, r.getCaller(), data, offset, mode); err != nil {
		return err
	}
	return r.syncAfterWrite(handle, input)
}

func (r *request) beginPartialAppendLocked(handleID uint64, call process.WriteCall, data []byte, offset int64) error {
	handle, state, length := r.fs.files.Get(handleID), &r.Inode.State.appends, call.Length
	if err := handle.CheckAppend(r, length); err != nil {
		return err
	}
	if !r.fs.partialAppendBytes.TryAcquire(length) {
		if err := r.fs.partialAppendBytes.Acquire(r, length); err != nil {
			return err
		}
	}
	partial := &partialAppend{handle, r.getCaller(), call.Text, offset, append(make([]byte, 0, length), data...), time.Now()}
	state.partial.Store(partial)
	state.reservedBytes = length
	r.fs.Kernel.Journal.Save(&state.record, journal.KindPartialAppend, 0, func(c *journal.Codec) { journal.CodeIntegers(c, &handleID) })
	go r.fs.watchPartialAppend(r.Inode, partial)
	return nil
}

// watchPartialAppend passes on the bytes of p if its call ends early, and its process makes no further request.
func (fs *fileSystem) watchPartialAppend(file *inode, p *partialAppend) {
	state := &file.State.appends
	for goroutine.Sleep(fs.Lifetime, treefs.InterruptPollInterval) && state.partial.Load() == p {
		fs.serveSave(nil, &fuse.InHeader{NodeId: file.ID}, "write", func(r *request) error {
			state.mu.Lock()
			defer state.mu.Unlock()
			if state.partial.Load() == p && (time.Since(p.requestTime) > partialAppendTimeout || process.HasLeftSystemCall(p.caller.ThreadID, p.systemCall)) {
				r.writePartialAppendLocked()
				state.unjoinedEnd = p.offset + int64(len(p.data))
			}
			return nil
		})
	}
}

func (r *request) releaseAppendBytesLocked() {
	r.fs.partialAppendBytes.Release(r.Inode.State.appends.reservedBytes)
	r.Inode.State.appends.reservedBytes = 0
	if r.Inode.State.appends.partial.Load() == nil {
		r.fs.Kernel.Journal.Delete(&r.Inode.State.appends.record)
	}
}

// writePartialAppendLocked passes on the bytes of a call that has ended early, as after a fault in its buffer.
func (r *request) writePartialAppendLocked() {
	if p := r.Inode.State.appends.partial.Swap(nil); p != nil {
		p.handle.AppendOrFail(r, p.caller, p.data, p.offset)
		r.releaseAppendBytesLocked()
	}
}

// finishPartialAppend precedes a close, sync or release of handle. It leaves a call alone that is still running.
func (r *request) finishPartialAppend(handle *openfile.Handle, isRelease bool) {
	state := &r.Inode.State.appends
	if p := state.partial.Load(); p == nil || p.handle != handle {
		return // mu is held during another handle's slow write.
	}
	state.mu.Lock()
	defer state.mu.Unlock()
	if p := state.partial.Load(); p != nil && p.handle == handle &&
		(isRelease || p.caller.ThreadID == r.Caller.Pid || process.HasLeftSystemCall(p.caller.ThreadID, p.systemCall)) {
		r.writePartialAppendLocked()
	}
}
