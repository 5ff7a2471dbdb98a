package nodes

import (
	"iter"
	"sync"

	"golang.org/x/sys/cpu"
)

const shardCount = 32

// shardedMap maps IDs that come from a counter. Concurrent readers never wait for each other. The zero value is empty.
type shardedMap[Value any] [shardCount]struct {
	mu     sync.RWMutex
	values map[uint64]*Value
	_      cpu.CacheLinePad
}

func (m *shardedMap[Value]) get(key uint64) *Value {
	shard := &m[key%shardCount]
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	return shard.values[key]
}

func (m *shardedMap[Value]) set(key uint64, value *Value) {
	shard := &m[key%shardCount]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.values == nil {
		shard.values = make(map[uint64]*Value)
	}
	shard.values[key] = value
}

func (m *shardedMap[Value]) remove(key uint64) (removed *Value) {
	shard := &m[key%shardCount]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	removed = shard.values[key]
	delete(shard.values, key)
	return removed
}

// iterateValues locks each shard while it yields that shard's values.
func (m *shardedMap[Value]) iterateValues() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for index := range m {
			shard := &m[index]
			shard.mu.RLock()
			for _, value := range shard.values {
				if !yield(value) {
					shard.mu.RUnlock()
					return
				}
			}
			shard.mu.RUnlock()
		}
	}
}
