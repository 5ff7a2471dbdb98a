package rpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	maxAcceptedConnections = 8192
	maxIdleWorkers         = 128
	acceptRetryDelay       = 100 * time.Millisecond

	// requestBudget limits the bytes of large requests that are being read or handled, over all connections.
	requestBudget = 256 << 20
)

// server accepts connections and runs handlers. Its Mux is the method table.
type server struct {
	*Mux

	listener     net.Listener
	authenticate func(net.Conn) (*stream, Caller, error)
	logger       *slog.Logger
	metrics      *metrics
	warnings     rate.Sometimes
	budget       *semaphore.Weighted

	// Idle workers wait on tasks. Reusing them keeps their grown stacks.
	tasks           chan *task
	idleWorkerCount atomic.Int32

	lifetime    context.Context
	endLifetime context.CancelFunc
	readers     sync.WaitGroup

	mutex       sync.Mutex
	connections map[net.Conn]*serverConnection // nil values during the handshake
}

func startServer(listener net.Listener, methods *Mux, authenticate func(net.Conn) (*stream, Caller, error), logger *slog.Logger, metrics *metrics) *server {
	s := &server{
		Mux: methods, listener: listener, authenticate: authenticate, logger: logger, metrics: metrics,
		warnings:    rate.Sometimes{First: 10, Interval: 10 * time.Second},
		budget:      semaphore.NewWeighted(requestBudget),
		tasks:       make(chan *task),
		connections: map[net.Conn]*serverConnection{},
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.readers.Go(s.acceptConnections)
	return s
}

func (s *server) acceptConnections() {
	for {
		connection, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.warnings.Do(func() { s.logger.Warn("cannot accept a connection", "error", err) })
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.mutex.Lock()
		if len(s.connections) < maxAcceptedConnections && s.lifetime.Err() == nil {
			s.connections[connection] = nil
			s.readers.Go(func() { s.serveConnection(connection) })
		} else {
			s.metrics.refusedConnections.Inc()
			_ = connection.Close()
		}
		s.mutex.Unlock()
	}
}

func (s *server) serveConnection(connection net.Conn) {
	defer func() {
		_ = connection.Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	}()
	established, caller, err := s.authenticate(connection)
	if err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			s.metrics.refusedConnections.Inc()
			s.warnings.Do(func() {
				s.logger.Warn("refused a connection", "remote_address", connection.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	s.metrics.connections.Inc()
	defer s.metrics.connections.Dec()
	served := newServerConnection(s, established, caller)
	s.mutex.Lock()
	s.connections[connection] = served
	s.mutex.Unlock()
	served.close(served.readRequests())
}

func (s *server) submitTask(next *task) {
	select {
	case s.tasks <- next:
	default:
		go s.runWorker(next)
	}
}

func (s *server) runWorker(next *task) {
	goroutine.GrowStack()
	for next != nil {
		next.run()
		next = nil
		if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
			next = <-s.tasks
		}
		s.idleWorkerCount.Add(-1)
	}
}

// closeConnections closes each established connection for which check returns an error.
func (s *server) closeConnections(check func(*stream) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.connections {
		if connection != nil {
			if err := check(connection.stream); err != nil {
				connection.close(err)
			}
		}
	}
}

// close ends every connection and cancels the running handlers, without waiting for them. It is idempotent.
func (s *server) close() error {
	s.mutex.Lock()
	if s.lifetime.Err() != nil {
		s.mutex.Unlock()
		return nil
	}
	// Sockets close first, so that no caller mistakes a canceled handler's error for a definite outcome.
	for connection := range s.connections {
		_ = connection.Close()
	}
	s.endLifetime()
	s.mutex.Unlock()
	err := s.listener.Close()
	s.readers.Wait()
	close(s.tasks)
	return err
}
