package blockcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

// Clear empties both tiers, and returns once their files are durably removed. No Get in progress brings a block back.
func (c *Cache) Clear(ctx context.Context) error {
	removal := make(chan error, 1)
	err := c.disk.runOnWriter(ctx, func() {
		c.disk.forgetAll()
		c.clearMutex.Lock()
		c.clearCount++
		c.memory.clear()
		c.clearMutex.Unlock()
		removal <- c.disk.removeAllFiles()
	})
	if err == nil && len(removal) == 0 {
		err = errors.New("the cache is closed")
	} else if err == nil {
		err = <-removal
	}
	if err != nil {
		return fmt.Errorf("clear block cache %s: %w", c.disk.config.Directory, err)
	}
	return nil
}

func (c *Cache) getClearCount() int {
	c.clearMutex.RLock()
	defer c.clearMutex.RUnlock()
	return c.clearCount
}

// promoteToMemory is PutInMemory, unless the cache was cleared since getClearCount returned clearCount.
func (c *Cache) promoteToMemory(hash id.Hash, content blockslice.Slice, origin entryOrigin, clearCount int) blockslice.Slice {
	c.clearMutex.RLock()
	defer c.clearMutex.RUnlock()
	if c.clearCount != clearCount {
		return content
	}
	return c.putInMemory(hash, content, origin)
}

// forgetAll runs on the writer, between two batches.
func (d *diskTier) forgetAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mu.locations, d.mu.segments, d.mu.size = map[key]location{}, map[uint32]*segment{}, 0
	d.mu.queue, d.mu.queuedData, d.mu.skipped = nil, map[key][]byte{}, segment{}
	d.queuedBytes.Store(0)
	d.ghosts = ghostTable{}
}

// removeAllFiles runs on the writer. It lists the directory, which also has the segments that an eviction failed to remove.
func (d *diskTier) removeAllFiles() error {
	d.closeSegments()
	d.ciphers.Clear()
	names, err := d.config.FS.List(d.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if _, _, isSegment := parseSegmentName(name); isSegment {
			err = errors.Join(err, d.config.FS.Remove(d.config.FS.PathJoin(d.config.Directory, name)))
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(d.config.FS, d.config.Directory))
}

func (m *memoryTier) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries.Clear()
	m.small, m.large, m.delivered = clockQueue{}, clockQueue{}, clockQueue{}
}
