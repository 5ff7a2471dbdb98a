package localapi

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// maxHandlesPerConnection bounds the open files and uploads of one client.
const maxHandlesPerConnection = 4096

// resource is the state behind a handle. release is called exactly once, possibly while a request still uses it.
type resource interface {
	release()
}

// handleTable holds the resources of each connection. No connection can reach another's, and they are released
// when it ends.
type handleTable struct {
	watchers sync.WaitGroup

	mu struct {
		sync.Mutex
		connections map[<-chan struct{}]map[uint64]resource // by rpc.Caller.Disconnected
	}
}

func init() { addMethod(localapipb.CloseMethod, (*Server).handleClose) }

// add returns a new handle, which is never zero. It takes ownership of opened, also on an error.
func (t *handleTable) add(caller *rpc.Caller, opened resource) (uint64, error) {
	t.mu.Lock()
	resources := t.mu.connections[caller.Disconnected]
	if len(resources) >= maxHandlesPerConnection {
		t.mu.Unlock()
		opened.release()
		return 0, errkind.Overloaded.Errorf("the connection has %d open files and uploads, which is the limit", maxHandlesPerConnection)
	}
	defer t.mu.Unlock()
	if resources == nil {
		if t.mu.connections == nil {
			t.mu.connections = make(map[<-chan struct{}]map[uint64]resource)
		}
		resources = make(map[uint64]resource)
		t.mu.connections[caller.Disconnected] = resources
		disconnected := caller.Disconnected
		t.watchers.Go(func() { t.releaseOnDisconnect(disconnected) })
	}
	// A client reconnects to a restarted peer, where a counter would give its old handles to other resources.
	number := rand.Uint64() | 1
	resources[number] = opened
	return number, nil
}

func (t *handleTable) releaseOnDisconnect(disconnected <-chan struct{}) {
	<-disconnected
	t.mu.Lock()
	resources := t.mu.connections[disconnected]
	delete(t.mu.connections, disconnected)
	t.mu.Unlock()
	for _, opened := range resources {
		opened.release()
	}
}

// remove releases a handle, if it is open.
func (t *handleTable) remove(caller *rpc.Caller, number uint64) {
	t.mu.Lock()
	resources := t.mu.connections[caller.Disconnected]
	opened := resources[number]
	delete(resources, number)
	t.mu.Unlock()
	if opened != nil {
		opened.release()
	}
}

// getResource returns the resource behind one of the caller's handles.
func getResource[Resource resource](table *handleTable, caller *rpc.Caller, number uint64) (Resource, error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	opened, isOpen := table.mu.connections[caller.Disconnected][number].(Resource)
	if !isOpen {
		return opened, localapipb.NewClosedHandleError(number)
	}
	return opened, nil
}

func (s *Server) handleClose(_ context.Context, caller *rpc.Caller, request *localapipb.CloseRequest) (*localapipb.Empty, error) {
	s.handles.remove(caller, request.Handle)
	return &localapipb.Empty{}, nil
}
