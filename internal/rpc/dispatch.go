package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// maxActiveRequests limits the handlers that run for one connection. Further requests get errkind.Overloaded.
	maxActiveRequests = 4096

	// budgetTimeout is how long a large request waits for the server's budget. It is below SilenceTimeout, because
	// the connection answers no pings meanwhile.
	budgetTimeout = 2 * time.Second
)

// serverConnection is the accepting side of a connection.
type serverConnection struct {
	server *server
	stream *stream
	caller Caller
	queue  frameQueue

	lifetime    context.Context
	endLifetime context.CancelFunc

	lastPongTime time.Time // owned by the reader

	mutex       sync.Mutex
	activeCount int
	cancelers   map[uint32]context.CancelFunc // by call ID; nil once closed
}

func newServerConnection(owner *server, established *stream, caller Caller) *serverConnection {
	c := &serverConnection{server: owner, stream: established, caller: caller, cancelers: map[uint32]context.CancelFunc{}}
	c.lifetime, c.endLifetime = context.WithCancel(owner.lifetime)
	c.caller.Disconnected = c.lifetime.Done()
	c.queue.closeConnection = c.close
	c.queue.start(established)
	return c
}

func (c *serverConnection) close(cause error) {
	_ = c.stream.socket.Close()
	c.queue.close(cause)
	c.endLifetime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cancel := range c.cancelers {
		cancel()
	}
	c.cancelers = nil
}

func (c *serverConnection) readRequests() error {
	for {
		header, err := c.stream.readHeader()
		if err != nil {
			return err
		}
		switch header.frameType {
		case frameRequest:
			err = c.readRequest(header)
		case frameOneWay:
			c.reportProgress()
			err = c.readRequest(header)
		case frameCancel:
			c.mutex.Lock()
			if cancel := c.cancelers[header.callID]; cancel != nil {
				cancel()
			}
			c.mutex.Unlock()
			c.queue.removeResponse(header.callID)
		case framePing:
			c.queue.sendControlFrame(frameHeader{frameType: framePong})
		default:
			err = fmt.Errorf("unexpected frame of type %d", header.frameType)
		}
		if err != nil {
			return err
		}
	}
}

// reportProgress sends an occasional pong unasked, because a ping may be queued behind much unanswered data.
func (c *serverConnection) reportProgress() {
	if now := time.Now(); now.Sub(c.lastPongTime) > watchInterval {
		c.lastPongTime = now
		c.queue.sendControlFrame(frameHeader{frameType: framePong})
	}
}

// readObservedPayload reads the payload of a request whose caller has a ProgressObserver.
func (c *serverConnection) readObservedPayload(header frameHeader, payload []byte) error {
	pong, reportTime := frameHeader{frameType: framePong, callID: header.callID}, time.Now()
	err := c.stream.readPayload(header.size, payload, func() {
		if time.Since(reportTime) >= TransferReportInterval {
			reportTime = time.Now()
			c.queue.sendControlFrame(pong)
		}
	})
	if err == nil && header.size > DeliveryReportSize {
		pong.flags = flagIsDelivered
		c.queue.sendControlFrame(pong)
	}
	return err
}

// readRequest reads one payload and starts its handler. A refused request is answered at once and never stored.
func (c *serverConnection) readRequest(header frameHeader) error {
	route, refusal := c.server.FindRoute(header.methodID, c.caller.Role, header.size)
	if refusal == nil {
		refusal = c.admitRequest(route.Method, header.size)
	}
	if refusal != nil {
		c.server.metrics.refusedRequests.Inc()
		c.respond(header, nil, nil, refusal, sendOptions{})
		return c.stream.readPayload(header.size, nil, c.reportProgress)
	}
	payload := make([]byte, header.size)
	var err error
	isObserved := header.flags&flagReportsProgress != 0
	if isObserved {
		err = c.readObservedPayload(header, payload)
	} else {
		err = c.stream.readPayload(header.size, payload, c.reportProgress)
	}
	if err != nil {
		c.releaseBudget(header.size)
		return err
	}
	if route.Method.Inline {
		response, err := route.Handler(c.lifetime, &c.caller, payload)
		c.releaseBudget(header.size)
		c.respond(header, route.Method, response, err, sendOptions{})
		return nil
	}
	if route.Method.TriesInline && c.tryInline(header, route, payload) {
		return nil
	}

	next := &task{connection: c, header: header, route: route, payload: payload, ctx: c.lifetime}
	c.mutex.Lock()
	c.activeCount++
	if header.frameType == frameRequest && c.cancelers != nil {
		if header.timeoutMillis > 0 {
			next.ctx, next.cancel = context.WithTimeout(context.Background(), time.Duration(header.timeoutMillis)*time.Millisecond)
		} else {
			next.ctx, next.cancel = context.WithCancel(context.Background())
		}
		c.cancelers[header.callID] = next.cancel
	}
	c.mutex.Unlock()
	if isObserved {
		next.ctx = WithProgressReporter(next.ctx, func() { c.queue.sendControlFrame(frameHeader{frameType: framePong, callID: header.callID}) })
	}
	if route.Method.Bulk {
		next.ctx = context.WithValue(next.ctx, handlerStateKey{}, &next.state)
	}
	c.server.submitTask(next)
	return nil
}

// tryInline reports whether it has answered the request. The reader cannot wait for space in the queue, so it tries only
// while there is some, and no worker can take it.
func (c *serverConnection) tryInline(header frameHeader, route *Route, payload []byte) bool {
	c.mutex.Lock()
	hasWorkers := c.activeCount > 0
	c.mutex.Unlock()
	if hasWorkers || c.queue.isFull() {
		return false
	}
	state := &handlerState{isInlineAttempt: true}
	defer state.scope.Close()
	response, err := route.Handler(context.WithValue(c.lifetime, handlerStateKey{}, state), &c.caller, payload)
	if errors.Is(err, ErrWouldBlock) {
		return false
	}
	c.releaseBudget(header.size)
	c.respond(header, route.Method, response, err, sendOptions{})
	return true
}

// admitRequest applies the limits on concurrent requests. After success the caller must call releaseBudget.
func (c *serverConnection) admitRequest(method *Method, size int) error {
	c.mutex.Lock()
	activeCount := c.activeCount
	c.mutex.Unlock()
	if activeCount >= maxActiveRequests && !method.Inline {
		return errkind.Overloaded.Errorf("%s refused: %d requests of this connection are in progress", method.Name, activeCount)
	}
	if size <= largePayloadSize || c.server.budget.TryAcquire(int64(size)) {
		return nil
	}
	c.reportProgress()
	ctx, cancel := context.WithTimeout(c.lifetime, budgetTimeout)
	defer cancel()
	if c.server.budget.Acquire(ctx, int64(size)) != nil {
		return errkind.Overloaded.Errorf("%s request of %d bytes refused: %d bytes of requests are in progress", method.Name, size, requestBudget)
	}
	return nil
}

func (c *serverConnection) releaseBudget(size int) {
	if size > largePayloadSize {
		c.server.budget.Release(int64(size))
	}
}

// respond answers a request with response, or with err if that is not nil. One-way requests get no answer.
func (c *serverConnection) respond(request frameHeader, method *Method, response Message, err error, options sendOptions) {
	if request.frameType == frameOneWay {
		return
	}
	header := frameHeader{frameType: frameResponse, callID: request.callID}
	var payload marshaler = response
	if err == nil && response != nil {
		header.size = response.SizeVT()
		err = method.CheckResponseSize(header.size)
	}
	if err != nil {
		text := err.Error()
		header.errorKind, header.size, payload = errkind.Of(err), min(len(text), maxErrorTextSize), errorText(text)
	}
	if err := c.queue.send(c.lifetime, header, payload, options); errors.Is(err, errQueueFull) {
		c.close(err) // the reader cannot wait, and the caller must not be left without an answer
	}
}

// task is a request whose handler runs on a worker.
type task struct {
	connection *serverConnection
	header     frameHeader
	route      *Route
	payload    []byte
	ctx        context.Context
	cancel     context.CancelFunc // nil if ctx is the connection's
	state      handlerState
}

func (t *task) run() {
	c := t.connection
	response, err := t.route.Handler(t.ctx, &c.caller, t.payload)
	c.releaseBudget(t.header.size)

	c.mutex.Lock()
	if t.cancel != nil {
		delete(c.cancelers, t.header.callID)
	}
	isBusy := c.activeCount >= busyCallCount
	c.mutex.Unlock()
	// A canceled call has been abandoned by its caller, which would discard the response.
	if !errors.Is(t.ctx.Err(), context.Canceled) {
		c.respond(t.header, t.route.Method, response, err, sendOptions{mayWait: true, isBusy: isBusy})
	}
	t.state.scope.Close()
	if t.cancel != nil {
		t.cancel()
	}
	c.mutex.Lock()
	c.activeCount--
	c.mutex.Unlock()
}
