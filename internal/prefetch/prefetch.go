// Package prefetch is the peer's side of `pumalo prefetch`. It lists the blocks that a user may read below some paths,
// checks that they fit into the disk cache, and loads them. See journal/prefetch-command.md.
package prefetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// loadConcurrency calls of Blocks.Warm, each with up to blockBatchSize blocks, keep the link busy while one of them
	// waits for its last block or for the disk.
	loadConcurrency = 4
	blockBatchSize  = 128
	// maxLoadFactor bounds the blocks of all passes, as a multiple of those of the first.
	maxLoadFactor = 3
	// overflowWalkTimeout is how long a walk continues after it has exceeded the capacity, to report the whole size.
	overflowWalkTimeout = time.Second
)

// Request is one prefetch, with the parts of the peer that it uses.
type Request struct {
	Namespace *namespace.Namespace
	Cache     *blockcache.Cache
	// IsStored reports whether the peer's block store has a block, which then needs no space in Cache.
	IsStored func(id.Hash) bool

	Credentials *namespace.Credentials
	Sources     []Source
	// History is nil for an administrator, who may learn what Cache holds. For other users it replaces Cache in Progress.
	History *History
	// StepTimeout is how long a batch may make no progress.
	StepTimeout time.Duration
	// ReportProgress is called with the running totals, one call at a time. The last call has the result.
	ReportProgress func(Progress)
}

// Source is an existing node that the credentials can reach.
type Source struct {
	namespace.Location
	Path string
	// Snapshot has the nodes below a directory.
	Snapshot *tree.Snapshot
	// IsPast is set if today's permissions may differ from those in Snapshot.
	IsPast bool
}

// Progress depends on nothing that the credentials may not read, other than its name in a directory that they may list.
// With a Request.History, the sequence of reports is also independent of what the cache holds.
type Progress struct {
	FileCount, ByteCount, SkippedCount int64
	// RemainingBytes is the part of ByteCount that is not yet known to be on the local disk. With a History, it covers the first pass.
	RemainingBytes int64
	// FetchedBytes is the content that came from other peers. With a History, it is what neither that nor the block store has.
	FetchedBytes int64
}

// block is one that the local store lacks.
type block struct {
	hash id.Hash
	// contentBytes is zero for a root or a tree node.
	contentBytes int64
}

type operation struct {
	Request
	capacity blockcache.DiskCapacity
	// isInHistory has the user's blocks in History at the start.
	isInHistory map[historyKey]bool

	mu struct {
		sync.Mutex
		progress Progress
		visited  map[nodeKey]bool
		listed   map[id.Hash]bool
		// metadata and data are the listed blocks, which take cacheBytes.
		metadata, data []block
		cacheBytes     int64
		overflowTime   time.Time // zero while the blocks fit
		historyEntries []historyEntry
		// reportedCount is the number of data blocks that reportNextBatch has reported.
		reportedCount int
	}
}

// Run returns once the blocks are on the local disk. It fails with errkind.TooLarge, before it has loaded a data block,
// if they exceed the capacity of the disk cache.
func Run(ctx context.Context, request Request) error {
	o := &operation{Request: request, capacity: request.Cache.GetDiskCapacity()}
	o.mu.visited, o.mu.listed = map[nodeKey]bool{}, map[id.Hash]bool{}
	if o.History != nil {
		o.isInHistory = o.History.getKeys(o.Credentials.UID)
	}
	err := o.walkSources(ctx)
	if !o.mu.overflowTime.IsZero() {
		return o.newCapacityError(err == nil)
	}
	if err == nil {
		o.addProgress(Progress{})
		err = o.loadUntilOnDisk(ctx, o.mu.metadata, o.mu.data)
	}
	if err == nil && o.History != nil {
		o.History.addEntries(o.Credentials.UID, o.mu.historyEntries, o.capacity.ConfiguredBytes)
	}
	return tree.ClassifyBlockError(err)
}

func (o *operation) newCapacityError(isWalkComplete bool) error {
	formatSize := func(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
	required, available := formatSize(o.mu.cacheBytes), formatSize(o.capacity.ByteCount)
	remedy := "raise disk_cache in the peer's configuration"
	if o.mu.cacheBytes <= o.capacity.ByteCount {
		required, available = fmt.Sprint(len(o.mu.listed), " blocks"), fmt.Sprint(o.capacity.BlockCount, " blocks")
	} else if o.capacity.IsLimitedByFreeSpace {
		remedy = "free space on the file system of the peer's data directory"
	}
	if !isWalkComplete {
		required = "at least " + required
	}
	return errkind.TooLarge.Errorf("the files need %s of the disk cache, which can hold %s (disk_cache is %s); prefetch fewer paths, or %s",
		required, available, formatSize(o.capacity.ConfiguredBytes), remedy)
}

func (o *operation) addProgress(increase Progress) {
	o.mu.Lock()
	defer o.mu.Unlock()
	total := &o.mu.progress
	total.FileCount += increase.FileCount
	total.ByteCount += increase.ByteCount
	total.SkippedCount += increase.SkippedCount
	total.RemainingBytes += increase.RemainingBytes
	total.FetchedBytes += increase.FetchedBytes
	o.ReportProgress(*total)
}

// addCacheProgress is addProgress for an increase that depends on what the cache holds.
func (o *operation) addCacheProgress(increase Progress) {
	if o.History == nil {
		o.addProgress(increase)
	}
}

// reportNextBatch reports the data blocks in their listed order, because a cached batch completes before the others.
func (o *operation) reportNextBatch() {
	o.mu.Lock()
	defer o.mu.Unlock()
	batch := o.mu.data[o.mu.reportedCount:min(o.mu.reportedCount+blockBatchSize, len(o.mu.data))]
	for _, b := range batch {
		if o.mu.progress.RemainingBytes -= b.contentBytes; o.countsAsFetched(b.hash) {
			o.mu.progress.FetchedBytes += b.contentBytes
		}
	}
	if o.mu.reportedCount += len(batch); len(batch) > 0 {
		o.ReportProgress(o.mu.progress)
	}
}

// countsAsFetched reports whether loading a block adds its content to FetchedBytes.
func (o *operation) countsAsFetched(hash id.Hash) bool {
	if o.History == nil {
		return !o.isOnDisk(hash)
	}
	return !o.isInHistory[getHistoryKey(hash)] && !o.IsStored(hash)
}

func (o *operation) runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, o.StepTimeout)
	defer cancel()
	return step(ctx)
}

func (o *operation) isOnDisk(hash id.Hash) bool { return o.Cache.IsOnDisk(hash) || o.IsStored(hash) }

func (o *operation) selectMissing(blocks []block) []block {
	return sliceutil.Filter(blocks, func(b block) bool { return !o.isOnDisk(b.hash) })
}

func sumContentBytes(blocks []block) (byteCount int64) {
	for _, b := range blocks {
		byteCount += b.contentBytes
	}
	return byteCount
}

// loadUntilOnDisk makes further passes, because a new block can evict one that was cached before the first.
func (o *operation) loadUntilOnDisk(ctx context.Context, metadata, data []block) error {
	remainingLoadCount := maxLoadFactor * (len(metadata) + len(data))
	for missingMetadata, missingData := metadata, data; len(missingMetadata)+len(missingData) > 0; {
		if remainingLoadCount -= len(missingMetadata) + len(missingData); remainingLoadCount < 0 {
			return errkind.Overloaded.Errorf("the disk cache did not keep all %d blocks: other reads evict them, or writes to it fail (see the peer's log); disk_cache is %s",
				len(metadata)+len(data), humanize.IBytes(uint64(o.capacity.ConfiguredBytes)))
		}
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(loadConcurrency)
		for _, blocks := range [...][]block{missingMetadata, missingData} {
			for batch := range slices.Chunk(blocks, blockBatchSize) {
				group.Go(func() error { return o.loadBatch(groupCtx, batch) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		missingMetadata, missingData = o.selectMissing(metadata), o.selectMissing(data)
		o.addCacheProgress(Progress{RemainingBytes: sumContentBytes(missingData)})
	}
	return nil
}

// loadBatch takes only metadata or only data. It outlasts StepTimeout while any blocks arrive, since other reads go first.
func (o *operation) loadBatch(ctx context.Context, batch []block) error {
	defer o.Cache.SuspendDirectWrites()()
	for missing := o.selectMissing(batch); ctx.Err() == nil; {
		stepCtx, cancel := context.WithTimeout(ctx, o.StepTimeout)
		fetchedBytes, err := o.Namespace.Tree.Blocks.Warm(stepCtx, sliceutil.Map(batch, func(b block) blockslice.Request {
			return blockslice.Request{Hash: b.hash, BlockSize: int(b.contentBytes)}
		}))
		isTimeout := errors.Is(stepCtx.Err(), context.DeadlineExceeded)
		if cancel(); err == nil {
			if contentBytes := sumContentBytes(batch); contentBytes > 0 && o.History != nil {
				o.reportNextBatch()
			} else if contentBytes > 0 {
				o.addProgress(Progress{RemainingBytes: -contentBytes, FetchedBytes: fetchedBytes})
			}
			return nil
		}
		stillMissing := o.selectMissing(missing)
		if !isTimeout || len(stillMissing) == len(missing) && !errors.Is(err, storage.ErrPreempted) {
			return err
		}
		o.addCacheProgress(Progress{FetchedBytes: sumContentBytes(missing) - sumContentBytes(stillMissing)})
		missing = stillMissing
	}
	return errkind.NewContextError(ctx, "load blocks")
}
