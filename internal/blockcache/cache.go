// Package blockcache is a peer's read cache: a bounded memory tier over a bounded disk tier that survives restarts.
//
// The cache may forget any block at any time, and its copies never count as replicas. Nothing on disk is synced or
// trusted: each disk hit is verified against its hash. docs/formats/blockcache.md describes the files.
package blockcache

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Config configures a Cache. Neither tier allocates anything in advance.
type Config struct {
	FS        vfs.FS // nil: the operating system's
	Directory string

	// MemoryBytes limits the memory tier. The default is 256 MiB.
	MemoryBytes int64
	// DiskBytes limits the disk tier. The default follows the free space (space.go). The tier also shrinks while its file
	// system has less than 10% or 20 GiB free, whichever is less, so it yields before the block store refuses blocks.
	DiskBytes int64
	// DiskKey, which may be nil, encrypts the disk tier. RemovePlaintext must follow once it is set.
	DiskKey *encryption.DiskKey

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Cache holds recently used blocks, and slices of blocks. It is safe for concurrent use. Block data is shared and must not be modified.
type Cache struct {
	memory           memoryTier
	disk             *diskTier
	delivered        deliveredSet
	diskHits, misses prometheus.Counter

	// clearCount keeps a disk read that began before a Clear out of the memory tier.
	clearMutex sync.RWMutex
	clearCount int
}

// Open opens the cache in config.Directory, and creates it if necessary.
func Open(config Config) (*Cache, error) {
	if config.MemoryBytes < 0 || config.DiskBytes < 0 {
		return nil, errkind.Invalid.Errorf("cache memory size %d and disk size %d must not be negative", config.MemoryBytes, config.DiskBytes)
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 256<<20)
	const prefix = "pumalo_blockcache_"
	factory := promauto.With(config.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	disk, err := openDiskTier(config, newCounter("skipped_bytes_total", "Bytes not written to the disk tier because its queue was full."))
	if err != nil {
		return nil, fmt.Errorf("open block cache %s: %w", config.Directory, err)
	}
	c := &Cache{
		memory:   memoryTier{capacity: config.MemoryBytes},
		disk:     disk,
		diskHits: newCounter("disk_hits_total", "Reads answered by the disk tier."),
		misses:   newCounter("misses_total", "Reads answered by neither tier."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "memory_bytes", Help: "Bytes in the memory tier."},
		func() float64 { return float64(c.memory.getSize()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "disk_bytes", Help: "Bytes in the disk tier."},
		func() float64 { return float64(disk.getSize()) })
	return c, nil
}

// Close writes the queued blocks and stops the disk tier's writer.
func (c *Cache) Close() error {
	c.disk.close()
	return nil
}

// GetMemoryCapacity returns the limit of the memory tier in bytes.
func (c *Cache) GetMemoryCapacity() int64 { return c.memory.capacity }

// GetFromMemory returns what the memory tier has of a block, for the duration of scope. It takes no lock of the cache.
func (c *Cache) GetFromMemory(hash id.Hash, scope *blockbuffer.Scope) (blockslice.Slice, bool) {
	if content, isFound := c.memory.get(hash); isFound && scope.Retain(content.Buffer) {
		return content, true
	}
	return blockslice.Slice{}, false
}

// DescribeInMemory is GetFromMemory for a caller that uses no bytes of the block. The result has no Data.
func (c *Cache) DescribeInMemory(hash id.Hash) (blockslice.Slice, bool) {
	content, isFound := c.memory.get(hash)
	content.Data, content.Buffer = nil, nil
	return content, isFound
}

// Get returns the whole block, or else a slice that answers request, from either tier, for the duration of scope.
func (c *Cache) Get(request blockslice.Request, scope *blockbuffer.Scope) (blockslice.Slice, bool) {
	return c.get(request, scope, originReread)
}

// GetForPeer is Get for another peer. A large block from the disk stays in memory only briefly.
func (c *Cache) GetForPeer(request blockslice.Request, scope *blockbuffer.Scope) (blockslice.Slice, bool) {
	return c.get(request, scope, originServing)
}

func (c *Cache) get(request blockslice.Request, scope *blockbuffer.Scope, origin entryOrigin) (blockslice.Slice, bool) {
	hash, clearCount := request.Hash, c.getClearCount()
	content, isInMemory := c.GetFromMemory(hash, scope)
	if isInMemory && content.Answers(request) {
		return content, true
	}
	data, buffer, isOnDisk := c.disk.get(hash, scope, origin, func(data []byte) bool { return id.HashBlock(data) == hash })
	if isOnDisk {
		content = blockslice.NewWhole(data).InBuffer(buffer)
	} else if !isInMemory && request.IsSliceable() {
		content, isOnDisk = c.disk.getSlices(hash)
	}
	if isOnDisk {
		if content = c.promoteToMemory(hash, content, origin, clearCount); content.Answers(request) {
			c.diskHits.Inc()
			return content, true
		}
	}
	c.misses.Inc()
	return blockslice.Slice{}, false
}

// Contains reports, without I/O, whether Get may find an answer to request. For a whole block it is likely to.
func (c *Cache) Contains(request blockslice.Request) bool {
	if entry := c.memory.peek(request.Hash); entry != nil {
		return entry.content.Load().Answers(request) || c.disk.contains(request.Hash)
	}
	return c.disk.contains(request.Hash) || request.IsSliceable() && c.disk.contains(getSliceName(request.Hash, 0))
}

// Put adds a block or a slice that the caller has verified, and returns it merged with the cached slice of its block.
// The result is valid as long as content is. Put never waits for the disk: while the disk tier's queue is full, content goes
// only to the memory tier.
func (c *Cache) Put(hash id.Hash, content blockslice.Slice) blockslice.Slice {
	var scope blockbuffer.Scope
	defer scope.Close()
	var kept blockslice.Slice
	var encoded []byte
	switch {
	case !content.IsWhole():
		kept, encoded = encodeSlice(content)
	case len(content.Data) <= smallBlockLimit: // It must not keep alive the network frame that it is a part of.
		kept = content.Clone()
	default:
		kept = compactBlock(content, &scope)
	}
	merged := c.memory.put(hash, kept, originFirstRead, &scope)
	if merged.IsWhole() {
		c.disk.put(hash, merged.Data, merged.Buffer)
	} else {
		c.disk.putSlice(hash, encoded)
	}
	return selectResult(content, merged)
}

// PutInMemory is Put for the memory tier alone, for a block that is on the local disk already.
func (c *Cache) PutInMemory(hash id.Hash, content blockslice.Slice) blockslice.Slice {
	return c.putInMemory(hash, content, originFirstRead)
}

func (c *Cache) putInMemory(hash id.Hash, content blockslice.Slice, origin entryOrigin) blockslice.Slice {
	var scope blockbuffer.Scope
	defer scope.Close()
	return selectResult(content, c.memory.put(hash, compactBlock(content, &scope), origin, &scope))
}

// selectResult returns merged unless that is in a Buffer, to which the caller of Put may have no reference.
func selectResult(content, merged blockslice.Slice) blockslice.Slice {
	if merged.Buffer != nil {
		return content
	}
	return merged
}

// compactBlock returns content, or a copy for the duration of scope unless content is a large block that fills its Buffer.
func compactBlock(content blockslice.Slice, scope *blockbuffer.Scope) blockslice.Slice {
	switch size := len(content.Data); {
	case content.Buffer == nil:
		return content
	case !content.IsWhole() || size <= smallBlockLimit || !blockbuffer.IsEfficient(size):
		return content.Clone()
	case content.Buffer.IsFilledBy(size):
		return content
	default:
		data, buffer := scope.Allocate(size)
		copy(data, content.Data)
		return blockslice.NewWhole(data).InBuffer(buffer)
	}
}

// Flush waits until the disk tier has processed its queue.
func (c *Cache) Flush(ctx context.Context) error { return c.disk.runOnWriter(ctx, func() {}) }
