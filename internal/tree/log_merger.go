package tree

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// logMergeTimeout bounds the fetches and stores of one merge.
const logMergeTimeout = 10 * time.Second

// remoteBlockCount is the number of a merge's blocks in one call of RemoteStore. The owner stores a smaller merge itself.
const remoteBlockCount = 24

// RemoteStore has another peer store blocks. It returns nil once each has three synced copies with the stamp epoch.
type RemoteStore func(ctx context.Context, epoch id.Epoch, blocks [][]byte) error

// LogMerger merges the log of a directory that this peer changes without pause. It stores one merge at a time, and a
// later change commits that once its blocks are durable. It is safe for concurrent use.
type LogMerger struct {
	tree          *Tree
	directory     id.Identity
	storeRemotely RemoteStore
	lifetime      context.Context
	stop          context.CancelFunc

	mutex     sync.Mutex
	isRunning bool
	lastName  string // of the last merge's range
	// ready is durable, and in use by no change.
	ready *storedMerge
	// inUse has the merge that each running attempt commits.
	inUse map[*Change]*storedMerge
}

type storedMerge struct {
	*version.LogMerge
	upload storage.Upload
	epoch  id.Epoch // the stamp of the blocks that are not in upload
}

func (m *storedMerge) closeUpload() {
	if m != nil {
		m.upload.Close()
	}
}

// NewLogMerger returns a merger for the changes of directory. The caller closes it.
func (t *Tree) NewLogMerger(directory id.Identity, storeRemotely RemoteStore) *LogMerger {
	m := &LogMerger{tree: t, directory: directory, storeRemotely: storeRemotely, inUse: map[*Change]*storedMerge{}}
	m.lifetime, m.stop = context.WithCancel(context.Background())
	return m
}

// Close abandons the merges that no change uses.
func (m *LogMerger) Close() {
	m.stop()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ready.closeUpload()
	m.ready = nil
}

// takeMerge returns the merge that change is to commit with content, or nil.
func (m *LogMerger) takeMerge(change *Change, content version.Content) *storedMerge {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	merge := m.ready
	if m.ready = nil; merge == nil || m.inUse[change] != nil || !merge.AppliesTo(content) {
		merge.closeUpload()
		return nil
	}
	m.inUse[change] = merge
	return merge
}

// endAttempt releases the merge of change. After a failure its items are still in the log.
func (m *LogMerger) endAttempt(change *Change) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.inUse[change].closeUpload()
	delete(m.inUse, change)
}

// startMerge prepares a merge of content, unless another is running or ready. content need not be committed.
func (m *LogMerger) startMerge(content version.Content) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRunning || m.ready != nil {
		return
	}
	m.isRunning = true
	go m.prepareMerge(content, m.lastName)
}

func (m *LogMerger) prepareMerge(content version.Content, after string) {
	ctx, cancel := context.WithTimeout(m.lifetime, logMergeTimeout)
	defer cancel()
	upload := m.tree.NewUpload()
	var collector blockCollector
	epoch := upload.GetEpoch()
	merge, err := m.tree.Versions.PrepareMerge(ctx, &collector, content, after)
	if err == nil {
		err = m.storeBlocks(ctx, upload, epoch, collector.blocks)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRunning = false; err != nil || m.lifetime.Err() != nil {
		upload.Close() // A later change starts another merge, or meets the error itself once the log is full.
		return
	}
	m.ready, m.lastName = &storedMerge{merge, upload, epoch}, merge.GetLastName()
}

// storeBlocks returns once blocks are durable. upload takes those that no other peer stores.
func (m *LogMerger) storeBlocks(ctx context.Context, upload storage.Upload, epoch id.Epoch, blocks [][]byte) error {
	var group errgroup.Group
	for chunk := range slices.Chunk(blocks, remoteBlockCount) {
		group.Go(func() error {
			if len(blocks) >= remoteBlockCount && m.storeRemotely(ctx, epoch, chunk) == nil {
				for _, block := range chunk {
					m.tree.Blocks.CacheBlock(block)
				}
				return nil
			}
			for _, block := range chunk {
				if _, err := upload.Put(ctx, block); err != nil {
					return err
				}
			}
			return upload.Wait(ctx)
		})
	}
	return group.Wait()
}

// blockCollector is a version.Putter for a merge, whose blocks nothing reads before they are durable.
type blockCollector struct {
	mutex  sync.Mutex
	blocks [][]byte
}

func (c *blockCollector) Put(_ context.Context, data []byte) (id.Hash, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks = append(c.blocks, data)
	return id.HashBlock(data), nil
}

// editEntries returns the content of a drafted directory with its drafted entries.
func (c *Change) editEntries(ctx context.Context, drafted *draft) (content version.Content, err error) {
	tree, content := c.snapshot.tree, drafted.root.Content
	edits := slices.AppendSeq(make([]version.Entry, 0, len(drafted.entries)), maps.Values(drafted.entries))
	if !tree.LogsEntries() {
		return tree.Versions.EditEntries(ctx, c.GetUpload(), content, edits)
	}
	if c.Merger == nil || c.Merger.directory != drafted.base.Identity {
		return tree.Versions.LogEntries(ctx, c.GetUpload(), content, edits, false)
	}
	if merge := c.Merger.takeMerge(c, content); merge != nil {
		c.RequireUpload(merge.upload)
		c.Transaction.Epoch = min(c.Transaction.Epoch, merge.epoch)
		if content, err = tree.Versions.ApplyMerge(ctx, c.GetUpload(), content, merge.LogMerge); err != nil {
			return content, err
		}
	}
	if content, err = tree.Versions.LogEntries(ctx, c.GetUpload(), content, edits, true); err == nil && content.NeedsMerge(len(edits)) {
		c.Merger.startMerge(content)
	}
	return content, err
}
