// Package versiontest provides an in-memory block store for tests of the layers above package version.
package versiontest

import (
	"context"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Counters describes the traffic of a Blocks.
type Counters struct{ GetCount, PrefetchCount, PutCount, PutBytes int }

// Blocks is a version.Getter and a version.Putter. The zero value is empty and ready for concurrent use.
type Blocks struct {
	mutex    sync.Mutex
	blocks   map[id.Hash][]byte
	counters Counters
}

// Put stores data.
func (b *Blocks) Put(_ context.Context, data []byte) (id.Hash, error) {
	hash := id.HashBlock(data)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.blocks == nil {
		b.blocks = map[id.Hash][]byte{}
	}
	b.blocks[hash] = data
	b.counters.PutCount++
	b.counters.PutBytes += len(data)
	return hash, nil
}

// Get returns a block. It fails with errkind.Corrupt if the code under test has modified the block since Put.
func (b *Blocks) Get(_ context.Context, hash id.Hash) ([]byte, error) {
	b.mutex.Lock()
	data, isFound := b.blocks[hash]
	b.counters.GetCount++
	b.mutex.Unlock()
	switch {
	case !isFound:
		return nil, errkind.NotFound.Errorf("block %s not found", hash)
	case id.HashBlock(data) != hash:
		return nil, errkind.Corrupt.Errorf("block %s was modified after Put", hash)
	}
	return data, nil
}

// GetMany calls Get for each hash.
func (b *Blocks) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks := make([][]byte, len(hashes))
	for index, hash := range hashes {
		var err error
		if blocks[index], err = b.Get(ctx, hash); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// Prefetch only counts hashes.
func (b *Blocks) Prefetch(hashes []id.Hash) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.counters.PrefetchCount += len(hashes)
}

// TakeCounters returns the traffic since its last call.
func (b *Blocks) TakeCounters() Counters {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	counters := b.counters
	b.counters = Counters{}
	return counters
}
