package fetch

import (
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// errFetchAbandoned is the result of a fetch whose owner gave up. Another waiter then takes over.
var errFetchAbandoned = errkind.Unavailable.Errorf("the fetch was abandoned")

// fetch is the loading of one block, which concurrent readers share. The reader that created it owns and runs it.
type fetch struct {
	hash       id.Hash
	isScan     bool // it is neither shared nor cached
	isFinished atomic.Bool
	done       chan struct{}
	data       []byte // valid once done is closed
	err        error

	fetchProgress
}

func newFetch(hash id.Hash, isScan bool) *fetch {
	return &fetch{hash: hash, isScan: isScan, done: make(chan struct{})}
}

// fetchTable has the unfinished fetches.
type fetchTable struct {
	mu     sync.Mutex
	byHash map[id.Hash]*fetch
}

// joinFetch returns the fetch of hash, and whether the caller has created it.
func (t *fetchTable) joinFetch(hash id.Hash) (f *fetch, isOwner bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f = t.byHash[hash]; f != nil {
		return f, false
	}
	if t.byHash == nil {
		t.byHash = map[id.Hash]*fetch{}
	}
	f = newFetch(hash, false)
	t.byHash[hash] = f
	return f, true
}

// findFetch returns the unfinished fetch of hash, or nil.
func (t *fetchTable) findFetch(hash id.Hash) *fetch {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byHash[hash]
}

// finishFetch sets the result of f, unless it has one.
func (t *fetchTable) finishFetch(f *fetch, data []byte, err error) {
	if f.isFinished.Swap(true) {
		return
	}
	if !f.isScan {
		t.mu.Lock()
		delete(t.byHash, f.hash)
		t.mu.Unlock()
	}
	f.data, f.err = data, err
	close(f.done)
}

func selectUnfinished(fetches []*fetch) []*fetch {
	return sliceutil.Filter(fetches, func(f *fetch) bool { return !f.isFinished.Load() })
}

func listHashes(fetches []*fetch) []id.Hash {
	return sliceutil.Map(fetches, func(f *fetch) id.Hash { return f.hash })
}
