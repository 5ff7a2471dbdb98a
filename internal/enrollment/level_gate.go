package enrollment

import (
	"context"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// LevelGate is a member's transport for the ring. It refuses the peers whose last check-in was below the cluster's format
// level. Such a peer still starts if it was stopped when the level rose, and could take new versions for damaged ones.
type LevelGate struct {
	rpc.Transport
	refusals sync.Map // node name to error
}

// Register implements rpc.Registry.
func (g *LevelGate) Register(method *rpc.Method, handler rpc.Handler) {
	g.Transport.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		if refusal, isRefused := g.refusals.Load(caller.Name); isRefused {
			return nil, errkind.Unavailable.Errorf("%w", refusal.(error)) // Once upgraded, the peer retries until its next check-in.
		}
		return handler(ctx, caller, request)
	})
}

// recordCheckIn takes the result of checkNodeLevel.
func (g *LevelGate) recordCheckIn(name string, refusal error) {
	if refusal == nil {
		g.refusals.Delete(name)
	} else {
		g.refusals.Store(name, refusal)
	}
}
