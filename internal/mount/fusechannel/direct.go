package fusechannel

import (
	"math"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// For each request fuse.ProtocolServer allocates twice, and takes one global mutex twice. The requests that every file of a load
// makes therefore go directly to the file system. See journal/parallel-requests.md.

// pollNodeID is the inode with which go-fuse answers disablePollRequests.
const pollNodeID = math.MaxUint64

const outHeaderSize = unsafe.Sizeof(fuse.OutHeader{})

// directCall is the direct request that a reader is handling.
type directCall struct {
	// requestID is zero between requests, and once the request is interrupted.
	requestID atomic.Uint64
	interrupt atomic.Pointer[chan struct{}]
}

func (d *directCall) begin(requestID uint64) <-chan struct{} {
	if d.interrupt.Load() == nil {
		d.interrupt.Store(new(make(chan struct{})))
	}
	d.requestID.Store(requestID)
	return *d.interrupt.Load()
}

func (d *directCall) end() {
	if wasInterrupted := d.requestID.Swap(0) == 0; wasInterrupted {
		d.interrupt.Store(nil)
	}
}

// tryInterrupt reports whether the request with requestID was running and not yet interrupted.
func (d *directCall) tryInterrupt(requestID uint64) bool {
	if d.requestID.Load() != requestID {
		return false
	}
	interrupt := d.interrupt.Load()
	if !d.requestID.CompareAndSwap(requestID, 0) {
		return false
	}
	close(*interrupt)
	return true
}

func (c *Channel) interruptDirectCall(requestID uint64) (isFound bool) {
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	for call := range c.directCalls {
		if call.tryInterrupt(requestID) {
			return true
		}
	}
	return false
}

// handleRequest is fuse.ProtocolServer.HandleRequest.
func (r *reader) handleRequest(header *fuse.InHeader, request, reply []byte) (length int, status fuse.Status) {
	switch header.Opcode {
	case opcodeLookup, opcodeGetAttr, opcodeOpen, opcodeFlush, opcodeRelease:
		if header.NodeId != pollNodeID && r.mountingThreadID.Load() == 0 {
			return r.handleDirectly(header, request, reply)
		}
	case opcodeInterrupt:
		if r.interruptDirectCall((*fuse.InterruptIn)(unsafe.Pointer(header)).Unique) {
			return 0, fuse.OK
		}
	}
	return r.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
}

func (r *reader) handleDirectly(header *fuse.InHeader, request, reply []byte) (length int, status fuse.Status) {
	interrupt, input := r.directCall.begin(header.Unique), unsafe.Pointer(header)
	defer func() {
		r.directCall.end()
		if cause := recover(); cause != nil {
			r.options.Logger.Printf("panic in the handler of FUSE opcode %d: %v\n%s", header.Opcode, cause, debug.Stack())
			status = fuse.EIO
		}
	}()
	outHeader := (*fuse.OutHeader)(unsafe.Pointer(&reply[0]))
	*outHeader = fuse.OutHeader{Length: uint32(outHeaderSize), Unique: header.Unique}
	switch header.Opcode {
	case opcodeLookup:
		name := string(request[unsafe.Sizeof(*header) : len(request)-1])
		status = r.fileSystem.Lookup(interrupt, header, name, addReplyBody[fuse.EntryOut](reply))
	case opcodeGetAttr:
		status = r.fileSystem.GetAttr(interrupt, (*fuse.GetAttrIn)(input), addReplyBody[fuse.AttrOut](reply))
	case opcodeOpen:
		status = r.fileSystem.Open(interrupt, (*fuse.OpenIn)(input), addReplyBody[fuse.OpenOut](reply))
	case opcodeFlush:
		status = r.fileSystem.Flush(interrupt, (*fuse.FlushIn)(input))
	case opcodeRelease:
		r.fileSystem.Release(interrupt, (*fuse.ReleaseIn)(input))
	}
	if !status.Ok() {
		outHeader.Length, outHeader.Status = uint32(outHeaderSize), -int32(status)
	}
	return int(outHeader.Length), fuse.OK
}

// addReplyBody returns a zero Body that follows the header in reply, and adds it to that header's length.
func addReplyBody[Body any](reply []byte) *Body {
	body := (*Body)(unsafe.Pointer(&reply[outHeaderSize]))
	clear(getBytes(body))
	(*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Length += uint32(unsafe.Sizeof(*body))
	return body
}
