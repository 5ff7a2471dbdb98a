package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
)

// SilenceTimeout is how long a connection with outstanding requests may deliver nothing before it is closed.
const SilenceTimeout = 3 * time.Second

// Silence is counted in timer ticks, so that a pause of this process does not count against the other side.
const (
	watchInterval      = 500 * time.Millisecond
	pingTickCount      = 1
	silenceTickCount   = int(SilenceTimeout / watchInterval)
	defaultIdleTimeout = 5 * time.Minute

	// A bulk connection outlasts the pause between two render tasks, each of which would otherwise dial hundreds of
	// holders (journal/separate-machines.md).
	bulkIdleTimeoutFactor = 12
)

var (
	errClosed = errors.New("the transport is closed")
	errIdle   = errors.New("the connection was idle")
	errSilent = fmt.Errorf("no data received for %s: %w", SilenceTimeout, context.DeadlineExceeded)
)

type callResult struct {
	payload   []byte
	buffer    *blockbuffer.Buffer // of payload; the receiver has the reference
	errorKind errkind.Kind
	lossCause error // the connection ended first
}

// pendingCall is a call that waits for its response.
type pendingCall struct {
	results  chan callResult
	observer ProgressObserver // may be nil
	isPooled bool             // the caller has a ResponseScope
}

var resultChannels = sync.Pool{New: func() any { return make(chan callResult, 1) }}

// clientConnection is the dialing side of a connection.
type clientConnection struct {
	pool  *connectionPool
	key   connectionKey
	queue frameQueue

	dialEnded chan struct{}
	// After a timeout at the same address, callers wait for the dial only until this time. Otherwise it is zero.
	dialWaitDeadline time.Time

	mutex           sync.Mutex
	stream          *stream
	pending         map[uint32]pendingCall // whoever removes an entry sends its one result
	lastCallID      uint32
	lastUseTime     time.Time
	timer           *time.Timer
	isWatching      bool // timer is set to watchInterval, rather than to the idle timeout
	isAwaitingReply bool // something was sent after the last frame was received
	silentTickCount int
	err             error
	closeTime       time.Time
}

func (c *clientConnection) dialAndRead() {
	startTime := time.Now()
	established, err := c.pool.dial(c.pool.lifetime, c.key.address)
	if err != nil {
		c.close(err)
		close(c.dialEnded)
		return
	}
	defer established.socket.Close()
	c.pool.metrics.dialSeconds.Observe(time.Since(startTime).Seconds())
	c.pool.metrics.connections.Inc()
	defer c.pool.metrics.connections.Dec()

	c.mutex.Lock()
	c.stream = established
	isOpen := c.err == nil
	c.mutex.Unlock()
	c.queue.start(established)
	close(c.dialEnded)
	if isOpen {
		c.close(c.readResponses())
	}
}

func (c *clientConnection) readResponses() error {
	for {
		header, err := c.stream.readHeader()
		if err != nil {
			return err
		}
		if header.frameType != frameResponse && header.frameType != framePong {
			return fmt.Errorf("unexpected frame of type %d", header.frameType)
		}
		result, shouldKeep, err := c.readResult(header)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		c.isAwaitingReply = false
		call, isAnswered := c.pending[header.callID], header.frameType == frameResponse && shouldKeep
		if isAnswered {
			delete(c.pending, header.callID)
		}
		c.mutex.Unlock()
		switch {
		case isAnswered && call.results != nil:
			call.results <- result
		case call.observer == nil:
		case header.flags&flagIsDelivered != 0:
			call.observer.RecordDelivery()
		default:
			call.observer.RecordProgress()
		}
	}
}

// readResult reads the payload after header. It discards that if the call was abandoned.
func (c *clientConnection) readResult(header frameHeader) (result callResult, isKept bool, err error) {
	result.errorKind = header.errorKind
	if header.size == 0 {
		return result, true, nil
	}
	c.mutex.Lock()
	call, isPending := c.pending[header.callID]
	if header.size > largePayloadSize && call.observer == nil {
		call.observer = c.findNextObserverLocked(header.callID)
	}
	c.mutex.Unlock()
	reportProgress := func() {}
	if call.observer != nil {
		reportProgress = call.observer.RecordProgress
	}
	switch {
	case !isPending:
	case call.isPooled:
		result.payload, result.buffer = blockbuffer.Allocate(header.size)
	default:
		result.payload = make([]byte, header.size)
	}
	return result, isPending, c.stream.readPayload(header.size, result.payload, reportProgress)
}

// findNextObserverLocked returns the observer of the next call with one, whose response is queued behind that of callID, or nil.
func (c *clientConnection) findNextObserverLocked(callID uint32) (observer ProgressObserver) {
	leastDistance := uint32(math.MaxInt32) // call IDs wrap around
	for otherID, other := range c.pending {
		if distance := otherID - callID; other.observer != nil && distance < leastDistance {
			observer, leastDistance = other.observer, distance
		}
	}
	return observer
}

func (c *clientConnection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *clientConnection) closeLocked(cause error) {
	if c.err != nil {
		return
	}
	c.err, c.closeTime = cause, time.Now()
	c.queue.close(cause)
	if c.stream != nil {
		// Closing waits for the descriptor's users, none of which holds the mutex while it uses it.
		_ = c.stream.socket.Close()
	}
	for _, call := range c.pending {
		call.results <- callResult{lossCause: cause}
	}
	c.pending = nil
	c.timer.Reset(failureMemoryDuration)
}

// closeIfIdle closes the connection unless it is in use, and reports whether it is now closed.
func (c *clientConnection) closeIfIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isWatching {
		c.closeLocked(errIdle)
	}
	return c.err != nil
}

func (c *clientConnection) handleTimer() {
	c.mutex.Lock()
	isClosed := c.err != nil
	shouldPing := !isClosed && c.checkActivityLocked()
	c.mutex.Unlock()
	if isClosed {
		c.pool.removeConnection(c)
	} else if shouldPing {
		c.queue.sendControlFrame(frameHeader{frameType: framePing})
	}
}

// checkActivityLocked closes a silent or idle connection, and otherwise sets the timer again.
func (c *clientConnection) checkActivityLocked() (shouldPing bool) {
	switch {
	case c.pool.isLocal:
		return false
	case !c.isWatching:
		c.closeLocked(errIdle)
		return false
	case c.stream == nil:
		c.timer.Reset(watchInterval)
		return false
	case len(c.pending) == 0 && !c.isAwaitingReply:
		c.isWatching, c.lastUseTime, c.silentTickCount = false, time.Now(), 0
		idleTimeout := c.pool.idleTimeout
		if c.key.isBulk {
			idleTimeout *= bulkIdleTimeoutFactor
		}
		c.timer.Reset(idleTimeout)
		return false
	}
	if c.stream.hasReceived.Swap(false) {
		c.silentTickCount = 0
	} else if c.silentTickCount++; c.silentTickCount >= silenceTickCount {
		c.closeLocked(errSilent)
		return false
	}
	c.timer.Reset(watchInterval)
	return c.silentTickCount == pingTickCount
}

// beginRequest marks the connection as in use and, unless call is zero, registers it. It reports false if
// the connection is closed.
func (c *clientConnection) beginRequest(call pendingCall) (callID uint32, isBusy, isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return 0, false, false
	}
	c.isAwaitingReply = true
	if !c.isWatching {
		c.isWatching = true
		c.timer.Reset(watchInterval)
	}
	if call.results != nil {
		for c.lastCallID++; c.lastCallID == 0 || c.pending[c.lastCallID].results != nil; {
			c.lastCallID++
		}
		c.pending[c.lastCallID] = call
	}
	return c.lastCallID, len(c.pending) >= busyCallCount, true
}

func (c *clientConnection) abandonCall(callID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pending, callID)
}

// waitForDial returns nil once the dial has succeeded.
func (c *clientConnection) waitForDial(ctx context.Context) error {
	select {
	case <-c.dialEnded:
	default:
		var expired <-chan time.Time
		if !c.dialWaitDeadline.IsZero() {
			expired = time.After(time.Until(c.dialWaitDeadline))
		}
		select {
		case <-c.dialEnded:
		case <-expired:
			return errors.New("the address has not answered since its last connection timed out")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if c.stream == nil {
		return c.err // both fields are final: dialAndRead wrote them before it closed dialEnded
	}
	return nil
}

// finishCall sends the request of a registered call and waits for its response.
func (c *clientConnection) finishCall(ctx context.Context, method *Method, header frameHeader, isBusy bool, request, response Message,
	results chan callResult, scope *ResponseScope) error {
	if err := c.queue.send(ctx, header, request, sendOptions{mayWait: true, isBusy: isBusy}); err != nil {
		c.abandonCall(header.callID)
		return NewCallError(method, c.key.address, false, err)
	}
	select {
	case result := <-results:
		resultChannels.Put(results)
		if result.buffer != nil {
			scope.Adopt(result.buffer)
			scope.buffer = result.buffer
		}
		switch {
		case result.lossCause != nil:
			return NewCallError(method, c.key.address, true, result.lossCause)
		case result.errorKind == errkind.None:
			return Decode(method, result.payload, response)
		}
		return ClassifyHandlerError(ctx, method, c.key.address, result.errorKind.Errorf("%s", result.payload))
	case <-ctx.Done():
		c.abandonCall(header.callID)
		c.queue.sendControlFrame(frameHeader{frameType: frameCancel, callID: header.callID})
		return NewCallError(method, c.key.address, true, ctx.Err())
	}
}

func isTimeout(err error) bool {
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	return isNetworkErr && networkErr.Timeout()
}
