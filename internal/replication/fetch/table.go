package fetch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// errFetchAbandoned is the result of a fetch whose owner gave up. Another waiter then takes over.
var errFetchAbandoned = errkind.Unavailable.Errorf("the fetch was abandoned")

// fetch is the loading of one block or slice, which concurrent readers share. The first to claim it owns and runs it.
type fetch struct {
	blockslice.Request
	isScan                bool // it is neither shared nor cached
	ignoresCaches         bool // only a store or the archive can answer this scan
	isClaimed, isFinished atomic.Bool
	done                  chan struct{}
	result                blockslice.Slice // valid once done is closed
	err                   error

	fetchProgress
}

func newFetch(request blockslice.Request, isScan bool) *fetch {
	return &fetch{Request: request, isScan: isScan, done: make(chan struct{})}
}

// claimFetches returns those of fetches that had no owner. The caller must finish them.
func claimFetches(fetches []*fetch) []*fetch {
	return sliceutil.Filter(fetches, func(f *fetch) bool { return !f.isClaimed.Swap(true) })
}

// fetchTable has the unfinished fetches.
type fetchTable struct {
	mu     sync.Mutex
	byHash map[id.Hash][]*fetch
}

// joinFetches returns fetches that together answer request. It creates one for the leaves that none is loading.
func (t *fetchTable) joinFetches(request blockslice.Request) []*fetch {
	t.mu.Lock()
	defer t.mu.Unlock()
	fetches, remainder, isCovered := t.findFetchesLocked(request)
	if isCovered {
		return fetches
	}
	if t.byHash == nil {
		t.byHash = map[id.Hash][]*fetch{}
	}
	f := newFetch(remainder, false)
	t.byHash[f.Hash] = append(t.byHash[f.Hash], f)
	return append(fetches, f)
}

// findFetches is joinFetches, but returns nil instead of creating a fetch.
func (t *fetchTable) findFetches(request blockslice.Request) []*fetch {
	t.mu.Lock()
	defer t.mu.Unlock()
	if fetches, _, isCovered := t.findFetchesLocked(request); isCovered {
		return fetches
	}
	return nil
}

func (t *fetchTable) findFetchesLocked(request blockslice.Request) (fetches []*fetch, remainder blockslice.Request, isCovered bool) {
	for _, f := range t.byHash[request.Hash] {
		if f.IsWhole() {
			return []*fetch{f}, request, true
		}
		if request.IsSliceable() && f.BlockSize == request.BlockSize && f.Leaves&request.Leaves != 0 {
			if fetches, request.Leaves = append(fetches, f), request.Leaves&^f.Leaves; request.Leaves == 0 {
				return fetches, request, true
			}
		}
	}
	return fetches, request, false
}

func (t *fetchTable) countBlocks() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byHash)
}

// finishFetch sets the result of f, unless it has one.
func (t *fetchTable) finishFetch(f *fetch, result blockslice.Slice, err error) {
	if f.isFinished.Swap(true) {
		return
	}
	if !f.isScan {
		t.mu.Lock()
		if others := slices.DeleteFunc(t.byHash[f.Hash], func(other *fetch) bool { return other == f }); len(others) > 0 {
			t.byHash[f.Hash] = others
		} else {
			delete(t.byHash, f.Hash)
		}
		t.mu.Unlock()
	}
	f.result, f.err = result, err
	close(f.done)
}

func (t *fetchTable) failFetch(f *fetch, err error) { t.finishFetch(f, blockslice.Slice{}, err) }

func selectUnfinished(fetches []*fetch) []*fetch {
	return sliceutil.Filter(fetches, func(f *fetch) bool { return !f.isFinished.Load() })
}

func listHashes(fetches []*fetch) []id.Hash {
	return sliceutil.Map(fetches, func(f *fetch) id.Hash { return f.Hash })
}
