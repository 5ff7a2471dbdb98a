package fusechannel

import (
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

// A large WRITE beside another caller is offloaded: a new goroutine handles it, and the reader goes on receiving. So the writer waits
// for a thread to wake, and the other caller neither does nor loses the reader on its core. See journal/parallel-requests.md.

// minOffloadedWriteBytes is the smallest WRITE that is worth a thread's wake-up.
const minOffloadedWriteBytes = 64 << 10

type offloadedRequests struct {
	runningCount atomic.Int32
	// recentIDs is a hash table without chaining. An ID that is overwritten only starts a surplus reader.
	recentIDs [251]atomic.Uint64
}

func (o *offloadedRequests) getElement(requestID uint64) *atomic.Uint64 {
	return &o.recentIDs[requestID%uint64(len(o.recentIDs))]
}

// EnsureReaderFor is EnsureReader for the handler of the request with requestID, which may not occupy a reader.
func (c *Channel) EnsureReaderFor(requestID uint64) {
	if requestID == 0 || c.offloaded.getElement(requestID).Load() != requestID {
		c.EnsureReader()
	}
}

// hasWritersOnBusyCores reports that the peer's own uploads would starve a reader in SCHED_IDLE.
func (c *Channel) hasWritersOnBusyCores() bool {
	return c.offloaded.runningCount.Load() > 0 && !hasIdleCore()
}

// shouldOffload is false for a lone writer, which delays nobody.
func (r *reader) shouldOffload(header *fuse.InHeader) bool {
	return header.Opcode == opcodeWrite && getTransferSize(header) >= minOffloadedWriteBytes && header.Pid != r.lastThreadID
}

// offloadWrite takes over buffer, which has the WRITE in request, and the reader's slot. The request counts in gate.activeCount.
func (r *reader) offloadWrite(request []byte, buffer *largeBuffer) {
	c, slot, header := r.Channel, r.slot, (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	*slot.Counter = journal.RequestStarted
	c.offloaded.getElement(header.Unique).Store(header.Unique)
	c.offloaded.runningCount.Add(1)
	c.readerMutex.Lock()
	c.readerCount++
	r.slot = c.takeSlotLocked()
	c.readerMutex.Unlock()
	r.recordRequest(header)
	r.lastThreadID = header.Pid
	go func() {
		goroutine.GrowStack()
		worker := c.newReader(slot)
		worker.runHandler(header, request, worker.reply[:])
		c.gate.activeCount.Add(-1)
		c.offloaded.runningCount.Add(-1)
		largeBuffers.Put(buffer)
		worker.end()
	}()
}
