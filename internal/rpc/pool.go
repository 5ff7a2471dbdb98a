package rpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second

	// redialDelay is how long requests to an address fail at once after a failed dial.
	redialDelay = 50 * time.Millisecond

	// suspectDialWait is how long calls wait for a dial to an address whose last connection timed out.
	suspectDialWait = 250 * time.Millisecond

	// failureMemoryDuration is how long a closed connection stays in the pool as a record of its failure.
	failureMemoryDuration = 10 * time.Second

	// defaultMaxConnections allows a control and a bulk connection to each of 2,000 peers. A scan of all peers with
	// fewer redials for nearly every request, until no ephemeral port is left (journal/large-tree.md).
	defaultMaxConnections = 4096
)

type connectionKey struct {
	address string
	isBulk  bool
}

// connectionPool dials connections on demand and sends requests over them.
type connectionPool struct {
	dial           func(ctx context.Context, address string) (*stream, error)
	metrics        *metrics
	idleTimeout    time.Duration
	maxConnections int
	// isLocal selects one connection for all methods, without idle or silence timeouts, because the local API keeps
	// state per connection and the kernel reports a Unix socket's end reliably.
	isLocal bool

	lifetime    context.Context
	endLifetime context.CancelFunc
	readers     sync.WaitGroup

	mutex       sync.RWMutex // acquired before a connection's mutex
	connections map[connectionKey]*clientConnection
}

func (p *connectionPool) initialize() {
	p.lifetime, p.endLifetime = context.WithCancel(context.Background())
	p.connections = map[connectionKey]*clientConnection{}
}

// getConnection returns the connection for key, and dials if there is none or if the current one is closed, which
// the caller says by passing it as closed. methodName labels the dial in the metrics. A dial that failed before
// minFailureTime does not delay the next.
func (p *connectionPool) getConnection(key connectionKey, methodName string, closed *clientConnection, minFailureTime time.Time) (*clientConnection, error) {
	p.mutex.RLock()
	connection := p.connections[key]
	p.mutex.RUnlock()
	if connection != nil && connection != closed {
		return connection, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lifetime.Err() != nil {
		return nil, errClosed
	}
	if current := p.connections[key]; current != nil && current != closed {
		return current, nil
	}
	connection = &clientConnection{pool: p, key: key, dialEnded: make(chan struct{}), pending: map[uint32]pendingCall{}, isWatching: true}
	if closed != nil {
		closed.mutex.Lock()
		cause, closeTime, hasDialFailed := closed.err, closed.closeTime, closed.stream == nil
		closed.mutex.Unlock()
		if hasDialFailed && time.Since(closeTime) < redialDelay && !closeTime.Before(minFailureTime) {
			return nil, cause
		}
		if isTimeout(cause) && !p.isLocal {
			connection.dialWaitDeadline = time.Now().Add(suspectDialWait)
		}
	} else if len(p.connections) >= p.maxConnections {
		p.evictConnectionLocked()
	}
	connection.queue.closeConnection = connection.close
	connection.mutex.Lock()
	connection.timer = time.AfterFunc(watchInterval, connection.handleTimer)
	connection.mutex.Unlock()
	p.connections[key] = connection
	p.metrics.dials.WithLabelValues(methodName).Inc()
	p.readers.Go(connection.dialAndRead)
	return connection, nil
}

// evictConnectionLocked closes the least recently used idle connection. Connections in use are never evicted, so
// the pool exceeds its limit by at most the number of addresses with requests in progress.
func (p *connectionPool) evictConnectionLocked() {
	for len(p.connections) >= p.maxConnections {
		var oldest *clientConnection
		var oldestTime time.Time
		for _, connection := range p.connections {
			connection.mutex.Lock()
			if (!connection.isWatching || connection.err != nil) && (oldest == nil || connection.lastUseTime.Before(oldestTime)) {
				oldest, oldestTime = connection, connection.lastUseTime
			}
			connection.mutex.Unlock()
		}
		if oldest == nil || !oldest.closeIfIdle() {
			return
		}
		delete(p.connections, oldest.key)
	}
}

func (p *connectionPool) removeConnection(connection *clientConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections[connection.key] == connection {
		delete(p.connections, connection.key)
	}
}

// beginRequest returns an open or still dialing connection for method, with a call registered unless call is zero.
func (p *connectionPool) beginRequest(address string, method *Method, call pendingCall) (
	connection *clientConnection, callID uint32, isBusy bool, err error) {
	key := connectionKey{address: address, isBulk: method.Bulk && !p.isLocal}
	var minFailureTime time.Time
	if method.AlwaysDials {
		minFailureTime = time.Now()
	}
	for isOpen := false; !isOpen; callID, isBusy, isOpen = connection.beginRequest(call) {
		if connection, err = p.getConnection(key, method.Name, connection, minFailureTime); err != nil {
			return nil, 0, false, NewCallError(method, address, false, err)
		}
	}
	return connection, callID, isBusy, nil
}

func (p *connectionPool) call(ctx context.Context, address string, method *Method, request, response Message) error {
	if err := ctx.Err(); err != nil {
		return NewCallError(method, address, false, err)
	}
	size := request.SizeVT()
	if err := method.CheckRequestSize(size); err != nil {
		return err
	}
	defer p.metrics.observeCall(method, time.Now())
	results := resultChannels.Get().(chan callResult)
	observer, scope := GetProgressObserver(ctx, method), getResponseScope(ctx, method)
	connection, callID, isBusy, err := p.beginRequest(address, method, pendingCall{results, observer, scope != nil})
	if err != nil {
		return err
	}
	if err := connection.waitForDial(ctx); err != nil {
		connection.abandonCall(callID)
		return NewCallError(method, address, false, err)
	}
	header := frameHeader{size: size, frameType: frameRequest, methodID: method.ID, callID: callID, timeoutMillis: getTimeoutMillis(ctx)}
	if observer != nil {
		header.flags = flagReportsProgress
	}
	return connection.finishCall(ctx, method, header, isBusy, request, response, results, scope)
}

func (p *connectionPool) send(address string, method *Method, request Message) error {
	size := request.SizeVT()
	if err := method.CheckRequestSize(size); err != nil {
		return err
	}
	connection, _, _, err := p.beginRequest(address, method, pendingCall{})
	if err != nil {
		return err
	}
	err = connection.queue.send(p.lifetime, frameHeader{size: size, frameType: frameOneWay, methodID: method.ID}, request, sendOptions{})
	if errors.Is(err, errQueueFull) {
		return errkind.Overloaded.Errorf("%s at %s: %w", method.Name, address, err)
	} else if err != nil {
		return NewCallError(method, address, false, err)
	}
	return nil
}

func (p *connectionPool) getLastReceiveTime(address string) time.Time {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var latest int64
	for _, isBulk := range []bool{false, true} {
		if connection := p.connections[connectionKey{address, isBulk}]; connection != nil {
			connection.mutex.Lock()
			if connection.stream != nil {
				latest = max(latest, connection.stream.receiveTime.Load())
			}
			connection.mutex.Unlock()
		}
	}
	if latest == 0 {
		return time.Time{}
	}
	return processStartTime.Add(time.Duration(latest))
}

// closeConnections closes each established connection for which check returns an error.
func (p *connectionPool) closeConnections(check func(*stream) error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, connection := range p.connections {
		connection.mutex.Lock()
		if connection.stream != nil && connection.err == nil {
			if err := check(connection.stream); err != nil {
				connection.closeLocked(err)
			}
		}
		connection.mutex.Unlock()
	}
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	p.endLifetime()
	for _, connection := range p.connections {
		connection.close(errClosed)
		connection.timer.Stop()
	}
	clear(p.connections)
	p.mutex.Unlock()
	p.readers.Wait()
}
