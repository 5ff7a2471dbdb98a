package blockcache

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

// Warm calls add, and returns once the whole blocks that add has passed to put are in the disk tier, as its most recently
// used. Unlike Put it reports a failure to write them. The caller must limit their size, because none is skipped.
func (c *Cache) Warm(ctx context.Context, add func(put func(id.Hash, blockslice.Slice) blockslice.Slice)) error {
	d := c.disk
	if err := d.runOnWriter(ctx, d.forgetRemovedSegments); err != nil {
		return err
	}
	var warmErr error
	add(func(hash id.Hash, content blockslice.Slice) blockslice.Slice {
		d.putWarm(queuedBlock{key: getKey(hash), data: content.Data, warmErr: &warmErr})
		return content
	})
	if err := c.Flush(ctx); err != nil {
		return err
	}
	if warmErr != nil {
		return fmt.Errorf("write to the disk cache %q: %w", d.config.Directory, warmErr)
	}
	return nil
}

func (d *diskTier) putWarm(block queuedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	location, isOnDisk := d.mu.locations[block.key]
	switch {
	case isOnDisk && !d.mu.segments[location.segment].isProbation:
		if d.countsHitsLocked(location.segment) {
			d.recordHitLocked(block.key, location)
		}
	case !d.mu.isClosed:
		d.enqueueLocked(block)
	}
}

// failWarmBlocks runs on the writer, which discards blocks because of err.
func failWarmBlocks(blocks []queuedBlock, err error) {
	for _, block := range blocks {
		if block.warmErr != nil {
			*block.warmErr = cmp.Or(*block.warmErr, err)
		}
	}
}
