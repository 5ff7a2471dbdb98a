package tree

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A program that opens one file of a directory usually opens its neighbors too, one at a time, and each costs a
// ring read and a block fetch. So a lookup that lacks a lease or a root loads the neighbors in the background, in one
// batch, and a lookup of a directory loads as many whole levels below it as are small. That only fills
// caches: every answer is still confirmed as usual. See journal/prefetch.md.

const (
	// prefetchWindow is the number of entries that one miss prefetches: at most 512 KiB of roots.
	prefetchWindow = 32
	// maxSubtreeEntries is the number of entries below a directory that are prefetched.
	maxSubtreeEntries = 512
	// maxEntriesBelowNeighbors covers a chain of directories below each neighbor, as along a search path.
	maxEntriesBelowNeighbors = 3 * prefetchWindow
	// subtreeInterval is the least time between two prefetches of a subtree. The later ones load what has changed.
	subtreeInterval = time.Second
	// largeSubtreeInterval applies to one with more than maxSubtreeEntries, of which a program uses little.
	largeSubtreeInterval = time.Minute
	maxSubtreeTimes      = 8192
	prefetchTimeout      = 5 * time.Second

	lookupDirectoryCapacity = 2048
	// enteredDirectoryReserve tokens are kept for the files of directories that a program has entered.
	enteredDirectoryReserve = 256
)

// PrefetchTask is a program whose lookups predict its next ones. The zero value stands for any program.
type PrefetchTask struct {
	// ID selects the budget.
	ID uint32
	// OnFiles, if not nil, is called in the background with prefetched files that the program will probably open next.
	OnFiles func(taskID uint32, files []Child)
}

// LookupWithPrefetch is Lookup for a program's own calls. It prefetches nothing if isPredicted reports that the program's
// next names are being loaded already.
func (s *Snapshot) LookupWithPrefetch(ctx context.Context, directory Node, name string, task PrefetchTask,
	isPredicted func(id.Identity) bool,
) (Node, error) {
	entry, isFound, err := s.findEntry(ctx, directory, name)
	if !isFound {
		return Node{}, err
	}
	node, isCached := s.getCachedNode(entry.Identity)
	isMissing, budget := !isCached || s.mode != modeFixed && s.tree.NeedsLease(entry.Identity), s.tree.getBudget(entry.Kind)
	wasPrefetched := budget.recordUse(task.ID, s.getPrefetchKey(entry.Identity), isMissing)
	if isMissing && !wasPrefetched && directory.Root.Content.Size > 1 && budget.hasTokens(task.ID, 1) && !isPredicted(entry.Identity) {
		s.startPrefetch(task, func(p prefetch) { p.loadNeighbors(directory.Root.Content, entry) })
	}
	if !node.Exists() {
		node, err = s.loadEntry(ctx, directory, entry)
	}
	if isSmallDirectory(node) && (wasPrefetched || s.isSubtreeDue(node)) && !isPredicted(entry.Identity) {
		s.delaySubtree(node, subtreeInterval)
		top := node // Capturing node would allocate it on every lookup.
		s.startPrefetch(task, func(p prefetch) { p.loadSubtree(top) })
	}
	return node, err
}

func (t *Tree) getBudget(kind version.Kind) *prefetchBudget {
	if kind == version.KindDirectory {
		return t.lookupDirectoryBudget
	}
	return t.fileBudget
}

// Preload brings nodes into the caches, as of index or, if that is zero, with leases on their current pointers. The
// result is not confirmed, so it may guide only further prefetching.
func (t *Tree) Preload(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]Node, error) {
	if index != 0 {
		return t.At(index).LoadMany(ctx, identities)
	}
	snapshot := t.newLeasingSnapshot()
	defer snapshot.returnToPool()
	return snapshot.LoadMany(ctx, identities)
}

// getPrefetchKey returns a key that all snapshots of the current tree share.
func (s *Snapshot) getPrefetchKey(identity id.Identity) fixedKey {
	if s.mode != modeFixed {
		return fixedKey{identity: identity}
	}
	return fixedKey{s.index, identity}
}

func (s *Snapshot) isSubtreeDue(directory Node) bool {
	dueTime, _ := s.tree.subtreeTimes.GetIfPresent(s.getPrefetchKey(directory.Identity))
	return !time.Now().Before(dueTime)
}

func (s *Snapshot) delaySubtree(directory Node, delay time.Duration) {
	s.tree.subtreeTimes.Set(s.getPrefetchKey(directory.Identity), time.Now().Add(delay))
}

// prefetch is one background load. It ignores failures, which the call that needs the data reports.
type prefetch struct {
	*Snapshot
	ctx  context.Context
	task PrefetchTask
}

func (s *Snapshot) startPrefetch(task PrefetchTask, run func(prefetch)) {
	if s.mode != modeFixed {
		s = s.tree.newLeasingSnapshot()
	}
	go s.runPrefetch(task, run)
}

func (s *Snapshot) runPrefetch(task PrefetchTask, run func(prefetch)) {
	ctx, cancel := context.WithTimeout(context.Background(), prefetchTimeout)
	defer cancel()
	run(prefetch{s, ctx, task})
}

func (t *Tree) newLeasingSnapshot() *Snapshot {
	snapshot := t.newOptimisticSnapshot()
	snapshot.requiresLeases = true
	return snapshot
}

// loadNeighbors loads the entries of missed's kind that follow it, or all those of a small directory.
func (p prefetch) loadNeighbors(directory version.Content, missed version.Entry) {
	after := missed.Name
	if directory.Size <= prefetchWindow {
		after = ""
	}
	entries, _ := p.tree.Versions.ListEntries(p.ctx, directory, after, prefetchWindow)
	entries = slices.DeleteFunc(entries, func(entry version.Entry) bool { return entry.Kind != missed.Kind || entry == missed })
	neighbors := p.loadEntries(entries)
	p.reportFiles(neighbors)
	p.loadLevels(neighbors, maxEntriesBelowNeighbors)
}

// loadSubtree reports only the files in top itself, because a program may enter few of the directories.
func (p prefetch) loadSubtree(top Node) {
	entries, _ := p.tree.Versions.ListEntries(p.ctx, top.Root.Content, "", prefetchWindow)
	children := p.loadEntries(entries)
	p.reportFiles(children)
	directories, isComplete := p.loadLevels(children, maxSubtreeEntries-len(entries))
	if !isComplete {
		p.delaySubtree(top, largeSubtreeInterval)
	}
	for _, directory := range directories {
		p.delaySubtree(directory, subtreeInterval)
	}
}

// loadLevels loads the levels below the small directories in level, up to the first that would exceed maxEntryCount. If
// none does, it returns all those directories.
func (p prefetch) loadLevels(level []Child, maxEntryCount int) (directories []Node, isComplete bool) {
	for len(level) > 0 {
		var entries []version.Entry
		for _, node := range level {
			if !isSmallDirectory(node.Node) {
				continue
			}
			children, _ := p.tree.Versions.ListEntries(p.ctx, node.Root.Content, "", prefetchWindow)
			if entries, directories = append(entries, children...), append(directories, node.Node); len(entries) > maxEntryCount {
				return nil, false
			}
		}
		if !p.tree.fileBudget.hasTokens(p.task.ID, float64(enteredDirectoryReserve+len(entries))) {
			entries = slices.DeleteFunc(entries, func(entry version.Entry) bool { return entry.Kind != version.KindDirectory })
		}
		level, maxEntryCount = p.loadEntries(entries), maxEntryCount-len(entries)
	}
	return directories, true
}

// loadEntries loads the roots of entries, as far as the budget allows. It returns the directories among them, and
// the prefetched files that no program has looked up yet.
func (p prefetch) loadEntries(entries []version.Entry) (children []Child) {
	entries = slices.DeleteFunc(entries, func(entry version.Entry) bool {
		key, budget := p.getPrefetchKey(entry.Identity), p.tree.getBudget(entry.Kind)
		node, isCached := p.getCachedNode(entry.Identity)
		isNeeded := node.IsDirectory() || !isCached && budget.trySpend(p.task.ID, key) || budget.isUnused(key)
		return !isNeeded
	})
	nodes, _ := p.LoadMany(p.ctx, getIdentities(entries))
	for index, node := range nodes {
		children = append(children, Child{entries[index].Name, node})
	}
	return children
}

func (p prefetch) reportFiles(children []Child) {
	files := slices.DeleteFunc(slices.Clone(children), func(c Child) bool { return !c.Exists() || c.Root.Kind != version.KindFile })
	if len(files) > 0 && p.task.OnFiles != nil {
		p.task.OnFiles(p.task.ID, files)
	}
}

func isSmallDirectory(node Node) bool {
	return node.IsDirectory() && node.Root.Content.Size > 0 && node.Root.Content.Size <= prefetchWindow
}
