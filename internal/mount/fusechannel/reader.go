package fusechannel

import (
	"cmp"
	"errors"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

// A reader is a goroutine that receives a request and runs its handler. Normally there is only one, because a second
// that waited in the kernel would be woken by every request. Another starts when a handler is about to block or reads
// much, when requests queue up, or when the watchdog finds a handler that blocked without notice. A reader ends when it
// finds the queue empty while another one is available.

const (
	// smallMessageBytes fits a request with two names, and a reply with a symlink's target.
	smallMessageBytes = journal.RequestSlotSize
	// maxInlineReadBytes is the largest READ that is not worth running beside the next request. It is the
	// size of the kernel's readahead.
	maxInlineReadBytes = 128 << 10
	// backlogThreshold is how often the caller changes, without the queue being empty, before a reader is added.
	backlogThreshold = 16
	// deviceRetryInterval is the pause after an unexpected error from the device.
	deviceRetryInterval = 100 * time.Millisecond
)

type largeBuffer [MaxTransferBytes + smallMessageBytes]byte

// largeBuffers are held by a handler only if its message needs one, so that blocked handlers take little memory.
var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

// readBuffer fits the reply to a READ of the kernel's readahead, of which thousands may wait for the network.
type readBuffer [maxInlineReadBytes + smallMessageBytes]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

type reader struct {
	*Channel
	// slot receives the start of each request. Its counter is that of a journal.KindRequest.
	slot            journal.Buffer
	reply           [smallMessageBytes]byte
	lastRequestTime time.Time
	lastOpcode      uint32
	lastThreadID    uint32
	backlogCount    int
	pin             corePin
	directCall      directCall
}

var idleReaders = sync.Pool{New: func() any { return new(reader) }}

// EnsureReader makes sure that the next request need not wait for a running handler. A handler calls it before it
// blocks. One that does not delays other requests by up to twice watchdogInterval.
func (c *Channel) EnsureReader() {
	c.isLargeReadBlocked.Store(c.largeReadCount.Load() > 0)
	c.startReaderIfNone()
}

func (c *Channel) endLargeRead() {
	if c.largeReadCount.Add(-1) == 0 {
		c.isLargeReadBlocked.Store(false)
	}
}

func (c *Channel) startReaderIfNone() {
	if c.availableCount.Load() != 0 { // It stays positive after the connection has ended.
		return
	}
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	if c.availableCount.CompareAndSwap(0, 1) {
		c.readerCount++
		c.follower.recordNewReader()
		go c.runReader(c.takeSlotLocked(), nil)
	}
}

func (c *Channel) takeSlotLocked() (slot journal.Buffer) {
	if len(c.freeSlots) == 0 {
		return c.Journal.AddBuffer(journal.KindRequest, smallMessageBytes)
	}
	slot, c.freeSlots = c.freeSlots[len(c.freeSlots)-1], c.freeSlots[:len(c.freeSlots)-1]
	return slot
}

// runReader begins with inherited, a request in slot that an earlier process has received, unless that is nil.
func (c *Channel) runReader(slot journal.Buffer, inherited []byte) {
	goroutine.GrowStack()
	r := c.newReader(slot)
	if inherited != nil {
		r.dispatchRequest(inherited)
	}
	for isServing := true; isServing; {
		isServing = r.serveRequest()
	}
	r.end()
}

// newReader returns the state of a goroutine that counts in readerCount.
func (c *Channel) newReader(slot journal.Buffer) *reader {
	r := idleReaders.Get().(*reader)
	r.Channel, r.slot, r.backlogCount, r.lastOpcode, r.lastThreadID = c, slot, 0, opcodeNone, c.follower.threadID.Load()
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	c.directCalls[&r.directCall] = struct{}{}
	return r
}

// end closes the device if r is its last user.
func (r *reader) end() {
	c := r.Channel
	r.pin.release()
	c.readerMutex.Lock()
	delete(c.directCalls, &r.directCall)
	c.readerCount--
	c.freeSlots = append(c.freeSlots, r.slot)
	isLast := c.readerCount == 0
	c.readerMutex.Unlock()
	r.Channel, r.slot = nil, journal.Buffer{}
	idleReaders.Put(r)
	if isLast {
		c.closeDevice()
	}
}

// serveRequest receives and answers one request, or returns false if the reader must end.
func (r *reader) serveRequest() bool {
	buffer := largeBuffers.Get().(*largeBuffer)
	*r.slot.Counter = journal.RequestReceived
	r.slot.Data = r.slot.Data[:smallMessageBytes] // An inherited one can be longer.
	request := buffer[:r.receiveRequest(buffer[smallMessageBytes:])]
	if len(request) <= smallMessageBytes {
		request = r.slot.Data[:len(request)]
		largeBuffers.Put(buffer)
	} else {
		copy(request, r.slot.Data)
		if r.shouldOffload((*fuse.InHeader)(unsafe.Pointer(&request[0]))) {
			r.offloadWrite(request, buffer)
			return true
		}
		defer largeBuffers.Put(buffer)
	}
	if len(request) == 0 {
		return false
	}
	r.dispatchRequest(request)
	return true
}

// dispatchRequest answers request, which counts in gate.activeCount.
func (r *reader) dispatchRequest(request []byte) {
	header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	if header.Opcode == opcodeInit {
		// go-fuse stores the negotiated settings without a lock, so this reader stays available and no other starts meanwhile.
		r.Journal.Save(new(journal.Record), journal.KindInit, 0, func(c *journal.Codec) {
			c.CodeBytes(&request)
			c.CodeFlags(&r.options.EnableAcl)
		})
		r.runHandler(header, request, r.reply[:])
		r.gate.activeCount.Add(-1)
		return
	}
	r.availableCount.Add(-1)
	defer r.availableCount.Add(1)
	if counter := r.admitRequest(header); counter != nil {
		defer counter.Add(-1)
	}
	*r.slot.Counter = journal.RequestStarted
	r.recordRequest(header)
	if r.isBacklogged(header.Pid) || header.Opcode == opcodeRead && getTransferSize(header) > maxInlineReadBytes {
		r.startReaderIfNone()
	}
	if header.Opcode == opcodeRead && getTransferSize(header) >= maxInlineReadBytes {
		r.largeReadCount.Add(1)
		defer r.endLargeRead()
	}
	r.followCaller(header)
	switch header.Opcode {
	case opcodeRead:
		if getTransferSize(header) <= maxInlineReadBytes {
			reply := readBuffers.Get().(*readBuffer)
			r.runHandler(header, request, reply[:])
			readBuffers.Put(reply)
			break
		}
		fallthrough
	case opcodeReadDir, opcodeReadDirPlus, opcodeGetXAttr, opcodeListXAttr, opcodeIoctl:
		reply := largeBuffers.Get().(*largeBuffer)
		r.runHandler(header, request, reply[:])
		largeBuffers.Put(reply)
	default:
		r.runHandler(header, request, r.reply[:])
	}
}

func (r *reader) recordRequest(header *fuse.InHeader) {
	r.lastRequestTime, r.lastOpcode = time.Now(), header.Opcode
	if r.follower.idleThreadID.Load() == 0 { // Another reader may be starving.
		r.watchdog.postpone(r.lastRequestTime)
	}
}

// isBacklogged counts a request of a thread. A lone caller can also keep the queue full, if it shares our core.
func (r *reader) isBacklogged(threadID uint32) bool {
	if threadID == 0 || threadID == r.lastThreadID {
		return false
	}
	r.lastThreadID = threadID
	r.backlogCount++
	return r.backlogCount%backlogThreshold == 0
}

func (r *reader) runHandler(header *fuse.InHeader, request, reply []byte) {
	length, status := 0, r.findRefusal(header)
	if status.Ok() {
		length, status = r.handleRequest(header, request, reply)
	}
	switch {
	case !status.Ok():
		r.logReplyError(header.Opcode, r.writeMessage(fuse.OutHeader{Unique: header.Unique, Status: -int32(status)}))
	case length > 0 && (*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status != -int32(statusReplied):
		if header.Opcode == opcodeInit {
			r.recordCapabilities(reply)
		}
		r.logReplyError(header.Opcode, r.writeReply(header, appendVector(make([]unix.Iovec, 0, 1), reply[:length])))
	}
	r.runPostponed(header.Unique)
}

func (c *Channel) recordCapabilities(initReply []byte) {
	c.capabilities.Store((*fuse.InitOut)(unsafe.Pointer(&initReply[unsafe.Sizeof(fuse.OutHeader{})])).Flags64())
}

// receiveRequest returns the length of the next request, or zero if the reader must end. What exceeds the slot is in remainder.
func (r *reader) receiveRequest(remainder []byte) int {
	readOnce := func() (int, error) { return r.readUnlessFrozen(remainder) }
	var waitStartTime time.Time
	for {
		length, err := readOnce()
		if errors.Is(err, unix.EAGAIN) && waitStartTime.IsZero() {
			r.backlogCount, waitStartTime = 0, time.Now()
			switch {
			case r.pin.isPinned: // The caller needs this core.
				r.pin.waitStartTime = cmp.Or(r.pin.waitStartTime, waitStartTime)
			case r.isLargeReadBlocked.Load(): // Its caller waits for the network, so spinning does not pay.
			case r.availableCount.Load() == 1:
				if r.waitPredictor.expectsShortWait(r.lastOpcode) && hasIdleCore() {
					length, err = readRepeatedly(readOnce, maxSpinTime)
				}
			case time.Since(r.lastRequestTime) < maxSpinTime: // A reader whose handler blocked is not worth keeping.
				length, err = readRepeatedly(readOnce, surplusSpinTime)
			}
		}
		switch {
		case err == nil:
			if !waitStartTime.IsZero() {
				r.waitPredictor.recordWait(r.lastOpcode, time.Since(waitStartTime))
			}
			return length
		case errors.Is(err, unix.ENODEV), errors.Is(err, unix.ECONNABORTED):
			return 0
		case errors.Is(err, unix.EAGAIN):
			if count := r.availableCount.Load(); count == 1 {
				r.waitForRequest()
			} else if r.availableCount.CompareAndSwap(count, count-1) {
				return 0
			}
		case !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT):
			r.options.Logger.Printf("read /dev/fuse: %v", err)
			time.Sleep(deviceRetryInterval)
		}
	}
}

// waitForRequest may also return without one. It keeps the pin only while requests are frequent.
func (r *reader) waitForRequest() {
	idleTime := time.Since(r.lastRequestTime)
	if !r.pin.isPinned && !r.waitPredictor.expectsShortWait(r.lastOpcode) {
		r.suspendWatchdog()
	}
	if idleTime <= briefWaitTimeout && (r.pin.isPinned || runtime.GOMAXPROCS(0) < minLongWaitProcessorCount) {
		if !waitWithProcessor(r.device, briefWaitTimeout) {
			waitForDevice(r.device, int(briefWaitTimeout.Milliseconds()))
		}
		return
	}
	r.pin.release()
	if idleTime > longWaitTimeout || runtime.GOMAXPROCS(0) < minLongWaitProcessorCount || !waitWithProcessor(r.device, longWaitTimeout) {
		waitForDevice(r.device, -1)
	}
}
