package prefetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// entryBatchSize roots have at most 8 MiB of inline content.
	entryBatchSize  = 512
	walkConcurrency = 8
	// sourceConcurrency applies to the paths themselves, which may be every file of a shot.
	sourceConcurrency = 64
	// cacheBytesPerBlock is the size of an entry in the disk cache's index.
	cacheBytesPerBlock = 16
)

var errWalkTimeout = errors.New("the walk has exceeded the capacity for overflowWalkTimeout")

// nodeKey identifies a node that several paths or hard links lead to.
type nodeKey struct {
	index    id.CommitIndex
	identity id.Identity
	version  id.Version
}

// directory is one that the credentials may list.
type directory struct {
	content version.Content
	past    *namespace.PastEntry
}

// child is an entry of a directory, whose node is not yet loaded.
type child struct {
	version.Entry
	parent *namespace.PastEntry
}

// treeWalk visits the sources of one snapshot level by level, so that a batch has the entries of many directories.
type treeWalk struct {
	*operation
	snapshot *tree.Snapshot
	isPast   bool

	levelMutex sync.Mutex
	nextLevel  []directory
}

func (o *operation) walkSources(ctx context.Context) error {
	var walks []*treeWalk
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(sourceConcurrency)
	for _, source := range o.Sources {
		index := slices.IndexFunc(walks, func(w *treeWalk) bool { return w.snapshot == source.Snapshot })
		if index < 0 {
			index, walks = len(walks), append(walks, &treeWalk{operation: o, snapshot: source.Snapshot, isPast: source.IsPast})
		}
		w := walks[index]
		group.Go(func() error {
			if err := o.runStep(groupCtx, func(ctx context.Context) error { return w.addSource(ctx, source) }); err != nil {
				return fmt.Errorf("%q: %w", source.Path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, w := range walks {
		for len(w.nextLevel) > 0 {
			if err := w.walkLevel(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *treeWalk) addSource(ctx context.Context, source Source) error {
	access := getRequiredAccess(source.Node.Root)
	err := w.Credentials.CheckAccess(source.Node.Root, access)
	if err == nil && source.IsPast {
		err = w.Namespace.CheckPastAccess(ctx, w.Credentials, source.Past, access)
	}
	var increase Progress
	if err == nil {
		err = w.addNode(ctx, source.Node, source.Past, false, &increase)
	}
	w.addProgress(increase)
	return err
}

func getRequiredAccess(root *version.Root) namespace.Access {
	switch root.Kind { //nolint:exhaustive // The other kinds have only what `ls -l` shows.
	case version.KindDirectory:
		return namespace.AccessRead | namespace.AccessExecute
	case version.KindFile:
		return namespace.AccessRead
	}
	return 0
}

func (w *treeWalk) walkLevel(ctx context.Context) error {
	directories := w.nextLevel
	w.nextLevel = nil
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(walkConcurrency + 1)
	startBatch := func(batch []child) {
		group.Go(func() error {
			return w.runStep(ctx, func(ctx context.Context) error { return w.addChildren(ctx, batch) })
		})
	}
	group.Go(func() error {
		var batch []child
		for _, parent := range directories {
			for after, hasMore := "", true; hasMore && ctx.Err() == nil; {
				var entries []version.Entry
				limit := entryBatchSize - len(batch)
				if err := w.runStep(ctx, func(ctx context.Context) (err error) {
					entries, err = w.Namespace.Tree.Versions.ListEntries(ctx, parent.content, after, limit)
					return err
				}); err != nil {
					return err
				}
				for _, entry := range entries {
					batch, after = append(batch, child{entry, parent.past}), entry.Name
				}
				if hasMore = len(entries) == limit; hasMore {
					startBatch(batch)
					batch = nil
				}
			}
		}
		if len(batch) > 0 {
			startBatch(batch)
		}
		return ctx.Err()
	})
	return group.Wait()
}

// addChildren reads the pointers, the roots and today's permissions of children in batches.
func (w *treeWalk) addChildren(ctx context.Context, children []child) error {
	identities := sliceutil.Map(children, func(c child) id.Identity { return c.Identity })
	pointers, err := w.Namespace.Tree.Ring.ReadAt(ctx, w.snapshot.GetIndex(), identities)
	if err != nil {
		return err
	}
	isRootFetched := make([]bool, len(children))
	var missingRoots []block
	for index, committed := range pointers {
		w.Namespace.Tree.RememberAt(w.snapshot.GetIndex(), identities[index], committed)
		if committed.Version.IsZero() {
			continue
		}
		hash := id.Hash(committed.Version)
		if isRootFetched[index] = w.countsAsFetched(hash); !w.isOnDisk(hash) {
			missingRoots = append(missingRoots, block{hash: hash})
		}
	}
	// Roots hold the content of small files, so they too must load behind other reads. LoadSurviving finds a lost one.
	for batch := range slices.Chunk(missingRoots, blockBatchSize) {
		if err := w.loadBatch(ctx, batch); err != nil && !errors.Is(err, errkind.NotFound) {
			return err
		}
	}
	nodes, err := w.snapshot.LoadSurviving(ctx, identities)
	if err != nil {
		return err
	}
	entries := make([]*namespace.PastEntry, len(children))
	for index, c := range children {
		entries[index] = namespace.NewPastEntry(c.parent, c.Name, nodes[index])
	}
	var accesses []namespace.PastAccess
	if w.isPast && !w.Credentials.IsRoot() {
		if accesses, err = w.Namespace.GetPastAccess(ctx, w.Credentials, entries...); err != nil {
			return err
		}
	}
	var increase Progress
	for index, node := range nodes {
		switch {
		case node.IsPurged():
		case !node.Exists():
			err = tree.NewLostError()
		case w.Credentials.CheckAccess(node.Root, getRequiredAccess(node.Root)) != nil,
			accesses != nil && accesses[index].Check(getRequiredAccess(node.Root)) != nil:
			increase.SkippedCount++
		default:
			err = w.addNode(ctx, node, entries[index], isRootFetched[index], &increase)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", formatPath(entries[index]), err)
		}
	}
	w.addProgress(increase)
	return nil
}

func formatPath(entry *namespace.PastEntry) string {
	if entry.Parent == nil {
		return ""
	}
	return formatPath(entry.Parent) + "/" + entry.Name
}

// addNode lists the blocks of a node that the credentials may read, and adds it to increase.
func (w *treeWalk) addNode(ctx context.Context, node tree.Node, past *namespace.PastEntry, isRootFetched bool, increase *Progress) error {
	if !w.markVisited(node) {
		return nil
	}
	content := node.Root.Content
	if node.IsDirectory() {
		w.levelMutex.Lock()
		w.nextLevel = append(w.nextLevel, directory{content, past})
		w.levelMutex.Unlock()
	} else if node.Root.Kind == version.KindFile {
		increase.FileCount++
		increase.ByteCount += content.Size
		if data, _ := content.GetInline(); isRootFetched {
			increase.FetchedBytes += int64(len(data))
		}
	}
	if node.Pointer.Version.IsZero() { // the root directory before its first change
		return nil
	}
	_, err := w.addBlock(block{hash: id.Hash(node.Pointer.Version)}, int64(len(node.Root.Encode())))
	var directoryLeaves []block
	unlistedBytes := content.GetAllocatedBytes()
	walkErr := w.Namespace.Tree.Versions.WalkContent(ctx, content, version.Visitor{
		HandleError: func(_ id.Hash, err error) error { return err },
		VisitBlock: func(hash id.Hash, isLeaf bool) bool {
			listed := block{hash: hash}
			if isLeaf && !node.IsDirectory() {
				// A visitor gets no sizes. These are exact unless the file has holes or patches.
				listed.contentBytes = max(min(unlistedBytes, version.BlockSize), 1)
				unlistedBytes -= listed.contentBytes
			}
			var isNew bool
			if isNew, err = w.addBlock(listed, listed.contentBytes); isNew && isLeaf && node.IsDirectory() {
				directoryLeaves = append(directoryLeaves, listed)
			} else if isNew {
				increase.RemainingBytes += listed.contentBytes
			}
			return err == nil
		},
	})
	for batch := range slices.Chunk(directoryLeaves, blockBatchSize) { // ListEntries would fetch them one at a time.
		if err == nil && walkErr == nil {
			err = w.loadBatch(ctx, batch)
		}
	}
	return cmp.Or(err, walkErr)
}

// markVisited reports whether node is new to the operation.
func (w *treeWalk) markVisited(node tree.Node) bool {
	key := nodeKey{identity: node.Identity, version: node.Pointer.Version}
	if node.IsDirectory() { // Its version does not change with those of its children.
		key.index = w.snapshot.GetIndex()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	isNew := !w.mu.visited[key]
	w.mu.visited[key] = true
	return isNew
}

// addBlock lists a block of cacheBytes, unless it is stored or listed. An error ends the walk.
func (o *operation) addBlock(listed block, cacheBytes int64) (isNew bool, err error) {
	isStored := o.IsStored(listed.hash)
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mu.overflowTime.IsZero() && time.Since(o.mu.overflowTime) > overflowWalkTimeout {
		return false, errWalkTimeout
	}
	if isStored || o.mu.listed[listed.hash] {
		return false, nil
	}
	o.mu.listed[listed.hash] = true
	o.mu.cacheBytes += cacheBytes + cacheBytesPerBlock
	o.mu.historyEntries = append(o.mu.historyEntries, historyEntry{getHistoryKey(listed.hash), cacheBytes + cacheBytesPerBlock})
	switch {
	case !o.mu.overflowTime.IsZero():
	case o.mu.cacheBytes > o.capacity.ByteCount || int64(len(o.mu.listed)) > o.capacity.BlockCount:
		o.mu.overflowTime = time.Now()
	case listed.contentBytes == 0:
		o.mu.metadata = append(o.mu.metadata, listed)
	default:
		o.mu.data = append(o.mu.data, listed)
	}
	return true, nil
}
