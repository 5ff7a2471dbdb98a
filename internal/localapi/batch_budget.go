package localapi

import (
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// maxStagedBytesPerUser bounds the memory of one user's open batches, each entry of which takes about stagedEntryBytes.
	maxStagedBytesPerUser = 2 << 30
	stagedEntryBytes      = 1 << 10
)

// batchBudget is safe for concurrent use.
type batchBudget struct {
	mu         sync.Mutex
	bytesByUID map[uint32]int64
}

// reserve returns the function that releases byteCount again.
func (b *batchBudget) reserve(uid uint32, byteCount int64) (release func(), err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytesByUID[uid]+byteCount > maxStagedBytesPerUser {
		return nil, errkind.Overloaded.Errorf("the running transfers of uid %d would take more than %d MiB of the peer's memory", uid, maxStagedBytesPerUser>>20)
	}
	if b.bytesByUID == nil {
		b.bytesByUID = map[uint32]int64{}
	}
	b.bytesByUID[uid] += byteCount
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.bytesByUID[uid] -= byteCount
	}, nil
}
