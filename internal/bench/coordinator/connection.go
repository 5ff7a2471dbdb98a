package coordinator

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync"
	"time"
)

// heartbeatsPerTimeout heartbeats are sent within Options.SilenceTimeout.
const heartbeatsPerTimeout = 10

type connection struct {
	net.Conn
	decoder *gob.Decoder

	mutex   sync.Mutex
	encoder *gob.Encoder

	// The fields below are set by startHeartbeats.
	silenceTimeout time.Duration
	heartbeats     chan struct{}
	// envelopes is closed after readErr is set.
	envelopes chan envelope
	readErr   error
}

// envelope is what a member and the coordinator send each other after the request.
type envelope struct {
	IsHeartbeat bool
	Payload     []byte
	// MemberIndexes and StartDelay are set by the coordinator.
	MemberIndexes []int
	StartDelay    time.Duration
}

// newConnection returns a connection that the end of ctx closes.
func newConnection(ctx context.Context, socket net.Conn) *connection {
	context.AfterFunc(ctx, func() { socket.Close() })
	return &connection{Conn: socket, encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket)}
}

func (c *connection) send(message any) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.encoder.Encode(message)
}

// startHeartbeats sends heartbeats and reads envelopes until the connection fails.
func (c *connection) startHeartbeats(silenceTimeout time.Duration) {
	// Each side sends one envelope and then waits for the other's.
	c.silenceTimeout, c.heartbeats, c.envelopes = silenceTimeout, make(chan struct{}, 1), make(chan envelope, 1)
	go func() {
		for c.send(envelope{IsHeartbeat: true}) == nil {
			time.Sleep(silenceTimeout / heartbeatsPerTimeout)
		}
	}()
	go func() {
		defer close(c.envelopes)
		for {
			var received envelope
			if c.readErr = c.decoder.Decode(&received); c.readErr != nil {
				return
			}
			if !received.IsHeartbeat {
				c.envelopes <- received
				continue
			}
			select {
			case c.heartbeats <- struct{}{}:
			default:
			}
		}
	}()
}

// receive waits for the next envelope as long as heartbeats arrive. It counts ticks rather than elapsed time, so that a
// pause of this process is not attributed to the sender.
func (c *connection) receive() (envelope, error) {
	ticker := time.NewTicker(c.silenceTimeout / heartbeatsPerTimeout)
	defer ticker.Stop()
	for tickCount := 0; tickCount < heartbeatsPerTimeout; {
		select {
		case received, isOpen := <-c.envelopes:
			if !isOpen {
				return received, c.readErr
			}
			return received, nil
		case <-c.heartbeats:
			tickCount = 0
		case <-ticker.C:
			tickCount++
		}
	}
	return envelope{}, fmt.Errorf("no heartbeat for %v", c.silenceTimeout)
}
