package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	defaultMaxRequestSize = 64 << 10

	// MaxMessageSize limits every encoded request and response, in bytes.
	MaxMessageSize = 64 << 20
)

// Route is a registered method and its handler.
type Route struct {
	Method  *Method
	Handler Handler
}

// Mux is the method table of a transport. The zero value is empty and ready for concurrent use.
type Mux struct {
	writeMutex sync.Mutex
	routes     atomic.Pointer[map[uint16]*Route] // copy on write
}

// Register installs the handler of method, replacing an earlier handler of the same method. It panics if another
// method has the same ID.
func (m *Mux) Register(method *Method, handler Handler) {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	routes := map[uint16]*Route{}
	if current := m.routes.Load(); current != nil {
		routes = maps.Clone(*current)
	}
	if existing := routes[method.ID]; existing != nil && existing.Method.Name != method.Name {
		panic(fmt.Sprintf("rpc: methods %s and %s share ID %d", existing.Method.Name, method.Name, method.ID))
	}
	routes[method.ID] = &Route{Method: method, Handler: handler}
	m.routes.Store(&routes)
}

// FindRoute returns the route for a request of requestSize bytes from a caller with the given role, or the error
// with which the request is refused.
func (m *Mux) FindRoute(methodID uint16, role Role, requestSize int) (*Route, error) {
	var route *Route
	if routes := m.routes.Load(); routes != nil {
		route = (*routes)[methodID]
	}
	if route == nil {
		return nil, errkind.Unavailable.Errorf("no handler is registered for method ID %d", methodID)
	}
	if route.Method.Callers&role == 0 {
		return nil, errkind.AccessDenied.Errorf("role %s may not call %s", role, route.Method.Name)
	}
	if err := route.Method.CheckRequestSize(requestSize); err != nil {
		return nil, err
	}
	return route, nil
}

// CheckRequestSize returns errkind.TooLarge if size bytes exceed the request limit of m.
func (m *Method) CheckRequestSize(size int) error {
	limit := min(m.MaxRequestSize, MaxMessageSize)
	if limit == 0 {
		limit = defaultMaxRequestSize
	}
	if size > limit {
		return errkind.TooLarge.Errorf("%s request of %d bytes exceeds the limit of %d bytes", m.Name, size, limit)
	}
	return nil
}

// CheckResponseSize returns errkind.TooLarge if size bytes exceed MaxMessageSize.
func (m *Method) CheckResponseSize(size int) error {
	if size > MaxMessageSize {
		return errkind.TooLarge.Errorf("%s response of %d bytes exceeds the limit of %d bytes", m.Name, size, MaxMessageSize)
	}
	return nil
}

func (r Role) String() string {
	switch r {
	case RoleRing:
		return "ring"
	case RolePeer:
		return "peer"
	case RoleLocal:
		return "local"
	case RoleRingToken:
		return "ring-token"
	case RolePeerToken:
		return "peer-token"
	}
	return fmt.Sprintf("Role(%d)", uint8(r))
}

// NewCallError classifies a call that ended without a response. isSent tells whether the request may have been
// delivered. Cancellation by the caller says nothing about the remote node, so it does not wrap ErrTransport.
func NewCallError(method *Method, address string, isSent bool, cause error) error {
	isCanceled := errors.Is(cause, context.Canceled)
	kind := errkind.Unavailable
	if isSent {
		kind = errkind.OutcomeUnknown
	} else if isCanceled {
		kind = errkind.Canceled
	}
	if isCanceled {
		return kind.Errorf("%s at %s: %w", method.Name, address, cause)
	}
	return kind.Errorf("%s at %s: %w: %w", method.Name, address, ErrTransport, cause)
}

// ClassifyHandlerError returns handlerErr, unless the deadline of ctx has passed: a handler that was interrupted by the
// call's own deadline may have changed state.
func ClassifyHandlerError(ctx context.Context, method *Method, address string, handlerErr error) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 0 {
		return NewCallError(method, address, true, context.DeadlineExceeded)
	}
	return handlerErr
}
