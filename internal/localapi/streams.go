package localapi

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	streamQueueLength = 512
	// maxStreamWait is how long a read waits for an event before it answers with none.
	maxStreamWait = time.Second
)

func init() { addMethod(localapipb.ReadStreamMethod, (*Server).handleReadStream) }

// eventProducer runs until it has sent its last event, or ctx ends.
type eventProducer func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error

// eventStream is an operation that may outlast the timeout of a request. It starts with the first read, so a request
// that opens one can be repeated safely, and is canceled when its handle is released.
type eventStream struct {
	start  func()
	cancel context.CancelFunc
	events chan *localapipb.StreamEvent
	err    error // set before events is closed
}

func newEventStream(produce eventProducer) *eventStream {
	ctx, cancel := context.WithCancel(context.Background())
	stream := &eventStream{cancel: cancel, events: make(chan *localapipb.StreamEvent, streamQueueLength)}
	sendEvent := func(event *localapipb.StreamEvent) error {
		stream.events <- event // release drains the queue
		return ctx.Err()
	}
	stream.start = sync.OnceFunc(func() {
		go func() {
			defer close(stream.events)
			if stream.err = ctx.Err(); stream.err == nil {
				stream.err = produce(ctx, sendEvent)
			}
		}()
	})
	return stream
}

func (s *eventStream) release() {
	s.cancel()
	s.start()
	for isOpen := true; isOpen; {
		_, isOpen = <-s.events
	}
}

// handleReadStream returns the error of the stream only after all of its events.
func (s *Server) handleReadStream(ctx context.Context, caller *rpc.Caller, request *localapipb.Stream) (*localapipb.StreamPage, error) {
	stream, err := getResource[*eventStream](&s.handles, caller, request.Handle)
	if err != nil {
		return nil, err
	}
	stream.start()
	timeout := maxStreamWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	page, timer := &localapipb.StreamPage{}, time.After(timeout)
	for size := 0; len(page.Events) == 0 || (len(stream.events) > 0 && size < localapipb.MaxChunkSize); {
		select {
		case event, isOpen := <-stream.events:
			if !isOpen {
				page.IsLast = true
				return page, stream.err
			}
			page.Events, size = append(page.Events, event), size+event.SizeVT()
		case <-timer:
			return page, nil
		}
	}
	return page, nil
}
