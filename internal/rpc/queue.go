package rpc

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
)

const (
	// queueLimit is the number of unsent bytes on one connection at which senders wait or are refused.
	queueLimit = 32 << 20

	// busyCallCount is the number of concurrent calls on a connection from which a sender yields the processor once
	// before it writes, so that other runnable senders can join its system call (journal/rpc-transport.md).
	busyCallCount = 8
)

var errQueueFull = errors.New("the connection's send queue is full")

// frameQueue is the writing half of a connection. A sender that finds it idle writes its own frame, but never
// blocks on the socket; a goroutine exists only while there is a backlog, and writes that in batches.
type frameQueue struct {
	closeConnection func(error)

	mutex       sync.Mutex
	stream      *stream // nil until the connection is established
	frames      []*buffer
	queuedBytes int           // reserved, queued or being written
	hasSpace    chan struct{} // non-nil while senders wait; closed to wake them
	isWriting   bool          // some goroutine owns the stream's writing half
	err         error
}

// start writes the frames that were queued while the connection was being established.
func (q *frameQueue) start(established *stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.stream = established
	if len(q.frames) > 0 {
		q.isWriting = true
		go q.writeBacklog(nil)
	}
}

func (q *frameQueue) close(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.err, q.frames = cause, nil
	q.wakeSendersLocked()
}

func (q *frameQueue) wakeSendersLocked() {
	if q.hasSpace != nil {
		close(q.hasSpace)
		q.hasSpace = nil
	}
}

func (q *frameQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes >= queueLimit
}

// reserve accounts for a frame before it is encoded, so that waiting senders hold no copy of their messages.
func (q *frameQueue) reserve(ctx context.Context, frameSize int, mayWait bool) error {
	for {
		q.mutex.Lock()
		if err := q.err; err != nil || q.queuedBytes < queueLimit {
			q.queuedBytes += frameSize
			q.mutex.Unlock()
			return err
		}
		if !mayWait {
			q.mutex.Unlock()
			return errQueueFull
		}
		if q.hasSpace == nil {
			q.hasSpace = make(chan struct{})
		}
		hasSpace := q.hasSpace
		q.mutex.Unlock()
		select {
		case <-hasSpace:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendOptions tell how a frame enters the queue.
type sendOptions struct {
	mayWait bool // for space in the queue
	isBusy  bool // at least busyCallCount calls are in progress
}

// send queues a frame with the given message, whose size is header.size. After an error nothing was sent.
func (q *frameQueue) send(ctx context.Context, header frameHeader, message marshaler, options sendOptions) error {
	if err := q.reserve(ctx, FrameHeaderSize+header.size, options.mayWait); err != nil {
		return err
	}
	frame := newFrame(header)
	if header.size > 0 {
		if _, err := message.MarshalToSizedBufferVT(frame.data[FrameHeaderSize:]); err != nil {
			q.closeConnection(err) // returns the reservation; generated marshalers do not fail
			return err
		}
	}

	q.mutex.Lock()
	if err := q.err; err != nil {
		q.mutex.Unlock()
		return err
	}
	q.frames = append(q.frames, frame)
	shouldWrite := !q.isWriting && q.stream != nil
	q.isWriting = q.isWriting || shouldWrite
	q.mutex.Unlock()
	if shouldWrite {
		if options.isBusy {
			runtime.Gosched()
		}
		q.writeWithoutBlocking()
	}
	return nil
}

// sendControlFrame queues a frame without payload. It is dropped if the queue is full.
func (q *frameQueue) sendControlFrame(header frameHeader) {
	_ = q.send(context.Background(), header, nil, sendOptions{})
}

// removeResponse drops the large response of a call, unless its transmission has begun.
func (q *frameQueue) removeResponse(callID uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.frames, func(frame *buffer) bool {
		if len(frame.data) <= largePayloadSize {
			return false
		}
		header, _ := decodeFrameHeader((*[FrameHeaderSize]byte)(frame.data)) // this side has encoded it
		return header.callID == callID
	})
	if index >= 0 {
		q.releaseFrameLocked(q.frames[index])
		q.frames = slices.Delete(q.frames, index, index+1)
	}
}

func (q *frameQueue) releaseFrameLocked(frame *buffer) {
	if q.queuedBytes -= len(frame.data); q.queuedBytes < queueLimit {
		q.wakeSendersLocked()
	}
	frame.release()
}

// takeBatch removes the leading frames that fit maxSize together, or else the first alone if shouldTakeOversized is
// set, and returns them as one buffer. It returns nil if it takes none.
func (q *frameQueue) takeBatch(maxSize int, shouldTakeOversized bool) *buffer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, size := 0, 0
	for ; count < len(q.frames); count++ {
		frameSize := len(q.frames[count].data)
		if size+frameSize > maxSize && (count > 0 || !shouldTakeOversized) || count > 0 && frameSize > largePayloadSize {
			break
		}
		size += frameSize
	}
	if count == 0 {
		return nil
	}
	batch := q.frames[0]
	if count > 1 {
		batch = acquireBuffer(size)
		batch.data = batch.data[:0]
		for _, frame := range q.frames[:count] {
			batch.data = append(batch.data, frame.data...)
			frame.release()
		}
	}
	clear(q.frames[:count])
	if count == len(q.frames) {
		q.frames = q.frames[:0]
	} else {
		q.frames = q.frames[count:]
	}
	return batch
}

// finishBatch releases batch, which may be nil. It gives up the writing half and returns true if nothing is left.
func (q *frameQueue) finishBatch(batch *buffer, hasRemainder bool) (isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if batch != nil {
		q.releaseFrameLocked(batch)
	}
	q.isWriting = hasRemainder || len(q.frames) > 0
	return !q.isWriting
}

// maxWriteSize lets a frame of chunkSize bytes plus its envelope leave in one write.
const maxWriteSize = chunkSize + 16<<10

func (q *frameQueue) writeWithoutBlocking() {
	var remainder []byte
	batch := q.takeBatch(maxWriteSize, false)
	if batch != nil {
		var err error
		if remainder, err = q.stream.write(batch.data, false); err != nil {
			q.closeConnection(err)
			return
		}
	}
	if !q.finishBatch(batch, len(remainder) > 0) {
		go q.writeBacklog(remainder)
	}
}

func (q *frameQueue) writeBacklog(remainder []byte) {
	if len(remainder) > 0 {
		if err := q.stream.writeWireBytes(remainder); err != nil {
			q.closeConnection(err)
			return
		}
	}
	for {
		batch := q.takeBatch(maxWriteSize, true)
		for offset := 0; batch != nil && offset < len(batch.data); offset += maxWriteSize {
			if _, err := q.stream.write(batch.data[offset:min(offset+maxWriteSize, len(batch.data))], true); err != nil {
				q.closeConnection(err)
				return
			}
		}
		if q.finishBatch(batch, false) {
			return
		}
	}
}

// marshaler is the encoding half of a Message.
type marshaler interface {
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// errorText is the payload of a failed call's response.
type errorText string

func (t errorText) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }
