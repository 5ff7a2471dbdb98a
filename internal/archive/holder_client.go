package archive

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// minDirectCallSize is reached only by an encoder with a backlog: a full batch has 68 KiB for each of 60 holders.
	minDirectCallSize = 48 << 10
	// A peer dials one holder in each dialInterval, and has at most maxDirectHolderCount such connections.
	dialInterval         = 2 * time.Second
	maxDirectHolderCount = 256
	// directIdleTimeout is shorter than the transport's idle timeout, so a holder that is called directly is still connected.
	directIdleTimeout = 4 * time.Minute
)

// holderClient carries an encoder's calls to the holders of fragments. A bucket has up to 60 holders, so a peer that
// dialed each would make hundreds of handshakes at once, mostly for a few small requests. Calls are therefore relayed
// through the overlay, and only a holder that has answered a large call gets a connection (journal/connections.md).
type holderClient struct {
	*peer
	dialLimiter *rate.Limiter

	mu           sync.Mutex
	lastUseTimes map[overlay.ID]time.Time // of the holders that are called directly
}

func newHolderClient(p *peer) *holderClient {
	p.Overlay.AllowRelay(surveyMethod, addMethod, removeMethod, restoreMethod)
	return &holderClient{peer: p, dialLimiter: rate.NewLimiter(rate.Every(dialInterval), 1), lastUseTimes: map[overlay.ID]time.Time{}}
}

func (c *holderClient) callHolder(ctx context.Context, holder overlay.ID, address string, method *rpc.Method, request, response rpc.Message) error {
	if method.Bulk || c.isDirect(holder) {
		return c.Transport.Call(ctx, address, method, request, response)
	}
	isRelayed, err := c.Overlay.RelayCall(ctx, holder, method, request, response)
	if !isRelayed {
		return c.Transport.Call(ctx, address, method, request, response)
	}
	if err == nil && request.SizeVT()+response.SizeVT() >= minDirectCallSize {
		c.admitDirectHolder(holder)
	}
	return err
}

// isDirect reports whether holder is called directly, and records that use.
func (c *holderClient) isDirect(holder overlay.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.lastUseTimes[holder]) > directIdleTimeout {
		return false
	}
	c.lastUseTimes[holder] = time.Now()
	return true
}

// admitDirectHolder lets the next call dial holder, if dialInterval and maxDirectHolderCount permit.
func (c *holderClient) admitDirectHolder(holder overlay.ID) {
	if !c.dialLimiter.Allow() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.lastUseTimes, func(_ overlay.ID, lastUseTime time.Time) bool { return time.Since(lastUseTime) > directIdleTimeout })
	if len(c.lastUseTimes) < maxDirectHolderCount {
		c.lastUseTimes[holder] = time.Now()
	}
}
