// Package boundedcache is a typed view of one instantiation of otter's cache. Each further instantiation adds about 250 KB to the
// program, and to every process's resident memory (journal/node-memory.md). Keys and values are boxed, so a cache that is large, or
// that every request reads, uses otter directly.
package boundedcache

import "github.com/maypok86/otter/v2"

// Cache is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	boxed *otter.Cache[any, any]
}

// New returns a cache of at most maxEntryCount entries.
func New[Key comparable, Value any](maxEntryCount int) *Cache[Key, Value] {
	return &Cache[Key, Value]{newBoxedCache(maxEntryCount)}
}

// newBoxedCache evicts on the calling goroutine, because waking another costs more.
func newBoxedCache(maxEntryCount int) *otter.Cache[any, any] {
	return otter.Must(&otter.Options[any, any]{MaximumSize: maxEntryCount, Executor: func(maintain func()) { maintain() }})
}

// GetIfPresent returns the zero Value and false if key has no entry.
func (c *Cache[Key, Value]) GetIfPresent(key Key) (Value, bool) {
	boxed, isPresent := c.boxed.GetIfPresent(key)
	value, _ := boxed.(Value)
	return value, isPresent
}

// Set adds or replaces the entry of key.
func (c *Cache[Key, Value]) Set(key Key, value Value) { c.boxed.Set(key, value) }

// Invalidate removes the entry of key, and returns what GetIfPresent would have.
func (c *Cache[Key, Value]) Invalidate(key Key) (Value, bool) {
	boxed, wasPresent := c.boxed.Invalidate(key)
	value, _ := boxed.(Value)
	return value, wasPresent
}
