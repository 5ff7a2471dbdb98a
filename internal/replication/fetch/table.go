package fetch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// errLoadAbandoned is the result of a load whose owner gave up. Another waiter then takes over.
var errLoadAbandoned = errkind.Unavailable.Errorf("the load was abandoned")

// load is one missing block or slice, which concurrent readers share. The first to claim it owns and runs it.
type load struct {
	blockslice.Request
	isScan                bool // it is neither shared nor cached
	isClaimed, isFinished atomic.Bool
	done                  chan struct{}
	result                blockslice.Slice // valid once done is closed
	token                 purgefence.Token // of the source of result
	err                   error
	// scopes are those of the readers, for whose duration result is valid. loadTable.mu guards them while it has the load.
	scopes []*blockbuffer.Scope

	need swarm.Need // guarded by swarmDriver.schedulerMu
}

func newLoad(request blockslice.Request, isScan bool) *load {
	l := &load{Request: request, isScan: isScan, done: make(chan struct{})}
	if isScan {
		l.scopes = []*blockbuffer.Scope{nil}
	}
	return l
}

// claimLoads returns those of loads that had no owner. The caller must finish them.
func claimLoads(loads []*load) []*load {
	return sliceutil.Filter(loads, func(l *load) bool { return !l.isClaimed.Swap(true) })
}

// loadTable has the unfinished loads.
type loadTable struct {
	mu     sync.Mutex
	byHash map[id.Hash][]*load
}

// joinLoads returns loads that together answer request. It creates one for the leaves that none is loading.
// The caller must not use their results.
func (t *loadTable) joinLoads(request blockslice.Request) []*load {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.joinLoadsLocked(request)
}

// joinLoadsAsReader is joinLoads with results that are valid for the duration of scope.
func (t *loadTable) joinLoadsAsReader(request blockslice.Request, scope *blockbuffer.Scope) []*load {
	t.mu.Lock()
	defer t.mu.Unlock()
	loads := t.joinLoadsLocked(request)
	for _, l := range loads {
		l.scopes = append(l.scopes, scope)
	}
	return loads
}

func (t *loadTable) joinLoadsLocked(request blockslice.Request) []*load {
	loads, remainder, isCovered := t.findLoadsLocked(request)
	if isCovered {
		return loads
	}
	if t.byHash == nil {
		t.byHash = map[id.Hash][]*load{}
	}
	l := newLoad(remainder, false)
	t.byHash[l.Hash] = append(t.byHash[l.Hash], l)
	return append(loads, l)
}

func (t *loadTable) findLoadsLocked(request blockslice.Request) (loads []*load, remainder blockslice.Request, isCovered bool) {
	for _, l := range t.byHash[request.Hash] {
		if l.IsWhole() {
			return []*load{l}, request, true
		}
		if request.IsSliceable() && l.BlockSize == request.BlockSize && l.Leaves&request.Leaves != 0 {
			if loads, request.Leaves = append(loads, l), request.Leaves&^l.Leaves; request.Leaves == 0 {
				return loads, request, true
			}
		}
	}
	return loads, request, false
}

func (t *loadTable) countBlocks() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byHash)
}

func (t *loadTable) removeLoad(l *load) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if others := slices.DeleteFunc(t.byHash[l.Hash], func(other *load) bool { return other == l }); len(others) > 0 {
		t.byHash[l.Hash] = others
	} else {
		delete(t.byHash, l.Hash)
	}
}

// finishLoad sets the result of l, unless it has one. The caller has a reference to the Buffer of result.
func (c *Client) finishLoad(l *load, result blockslice.Slice, token purgefence.Token, err error) {
	c.finishLoadInMode(l, result, token, err, replicationpb.ModeServe)
}

// finishLoadInMode is finishLoad for the result of a fetch in mode.
func (c *Client) finishLoadInMode(l *load, result blockslice.Slice, token purgefence.Token, err error, mode replicationpb.FetchMode) {
	if l.isFinished.Swap(true) {
		return
	}
	l.result, l.token, l.err = result, token, err
	if !l.isScan {
		c.swarm.recordResult(l, mode)
		c.loads.removeLoad(l)
	}
	for _, scope := range l.scopes {
		scope.Retain(result.Buffer)
	}
	l.scopes = nil
	close(l.done)
}

func (c *Client) failFetch(f *fetch, err error) { c.finishLoad(f.load, blockslice.Slice{}, 0, err) }
