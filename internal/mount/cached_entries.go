package mount

import (
	"cmp"
	"maps"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel caches the entries of directories, so that a path costs one request instead of one for each component.
// Three things keep an outdated entry from giving a wrong answer (journal/kernel-caching.md):
//
//   - The peer holds the lease on the directory's name for as long as the entry's timeout, so a move normally waits.
//   - The kernel checks search permission on a parent before it uses an entry there, and any change of the parent
//     drops the cached attributes that this needs. The GETATTR that follows waits until outdated entries have expired.
//   - Kernel timeouts stop during a suspend. After one, or after a pause, a LOOKUP verifies the entries that led to it.

const (
	// timeoutMargin is by how much a kernel timeout is shorter than the lease that covers it.
	timeoutMargin = 30 * time.Millisecond
	// maxTimeoutRounding is by how much the kernel rounds a timeout up.
	maxTimeoutRounding = 20 * time.Millisecond
	expiryPollInterval = 5 * time.Millisecond
	// checkedTicks is how long before its entry's expiry a pending reply is checked.
	checkedTicks = 2
	// minRunTime is the CPU time within which a thread applies a reply.
	minRunTime = time.Millisecond
)

// cachedEntry is the entry of a directory that the kernel may use without a request. The lock of inodeTable guards it.
type cachedEntry struct {
	identity id.Identity
	// parentVersion is a version of the parent that has this entry.
	parentVersion id.Version
	// expiryTime covers the replies that the kernel has provably received, and expiryTick covers the others too.
	expiryTime time.Time
	expiryTick uint64
	// staleAnswerCounts has the number of ESTALE answers that each thread got for this entry.
	staleAnswerCounts map[uint32]int
}

// pendingReply is a reply with a cached entry, whose timeout starts only when the calling thread runs again. That
// thread's next request proves that it has, and otherwise /proc does.
type pendingReply struct {
	entry      *cachedEntry
	timeout    time.Duration
	expiryTick uint64
	// runTime is the thread's CPU time at the first check, or zero.
	runTime time.Duration
}

// entryCache is the state of the cached entries in one directory. The lock of inodeTable guards it.
type entryCache struct {
	entries map[string]*cachedEntry
	// checkedVersion is the version that the last GETATTR found, and changeCount is how often that has changed.
	checkedVersion id.Version
	changeCount    atomic.Uint64 // may be read without the lock
}

// beginWalkStep notes a thread's request on directory, and returns the changeCount that cacheEntry expects.
func (t *inodeTable) beginWalkStep(directory *inode, threadID uint32) (changeCount uint64) {
	if t.getPendingReplyCount(threadID).Load() != 0 {
		t.Lock()
		defer t.Unlock()
		t.confirmReplyLocked(threadID)
	}
	return directory.State.entryCache.changeCount.Load()
}

// getPendingReplyCount returns a count that is zero only if the thread has no pending reply.
func (t *inodeTable) getPendingReplyCount(threadID uint32) *atomic.Int32 {
	return &t.pendingReplyCounts[threadID%uint32(len(t.pendingReplyCounts))]
}

// confirmReplyLocked records that the timeout of the thread's pending reply has started, if it has one.
func (t *inodeTable) confirmReplyLocked(threadID uint32) {
	if reply, isPending := t.pendingReplies[threadID]; isPending {
		delete(t.pendingReplies, threadID)
		t.getPendingReplyCount(threadID).Add(-1)
		if expiryTime := time.Now().Add(reply.timeout + maxTimeoutRounding); expiryTime.After(reply.entry.expiryTime) {
			reply.entry.expiryTime = expiryTime
		}
	}
}

// checkPendingReplies precedes each tick. It confirms the old replies whose threads have run, and keeps the entries of the
// others from expiring: a thread of low priority can get no CPU for any time.
func (t *inodeTable) checkPendingReplies() {
	t.Lock()
	tick, replies := t.clock.getTick(), maps.Clone(t.pendingReplies)
	t.Unlock()
	for threadID, reply := range replies {
		if reply.expiryTick > tick+checkedTicks {
			continue
		}
		runTime, isRunnable := process.ReadRunTime(threadID)
		t.Lock()
		switch {
		case t.pendingReplies[threadID] != reply:
		case !isRunnable || (reply.runTime != 0 && runTime-reply.runTime > minRunTime):
			t.confirmReplyLocked(threadID)
		default:
			reply.runTime, reply.entry.expiryTick = cmp.Or(reply.runTime, runTime), t.clock.scheduleExpiry()
			t.pendingReplies[threadID] = reply
		}
		t.Unlock()
	}
}

// cacheEntry records that the thread's reply lets the kernel keep entry for timeout. It declines if a GETATTR may have
// checked a version of the parent that is newer than parentVersion, because that check has missed the entry.
func (t *inodeTable) cacheEntry(entry dentry, identity id.Identity, parentVersion id.Version, changeCount uint64, threadID uint32, timeout time.Duration) bool {
	t.Lock()
	defer t.Unlock()
	cache := &entry.Parent.State.entryCache
	if cache.changeCount.Load() != changeCount || threadID == 0 {
		return false
	}
	cached := cache.entries[entry.Name]
	if cached == nil || cached.identity != identity {
		cached = &cachedEntry{identity: identity}
		cache.set(entry.Name, cached)
	}
	cached.parentVersion, cached.expiryTick, cached.staleAnswerCounts = parentVersion, t.clock.scheduleExpiry(), nil
	if _, isPending := t.pendingReplies[threadID]; !isPending {
		t.getPendingReplyCount(threadID).Add(1)
	}
	t.pendingReplies[threadID] = pendingReply{entry: cached, timeout: timeout, expiryTick: cached.expiryTick}
	return true
}

// set removes the entry if cached is nil.
func (c *entryCache) set(name string, cached *cachedEntry) {
	switch {
	case cached == nil:
		delete(c.entries, name)
	case c.entries == nil:
		c.entries = map[string]*cachedEntry{name: cached}
	default:
		c.entries[name] = cached
	}
}

func (t *inodeTable) hasCachedEntry(entry dentry) bool {
	t.Lock()
	defer t.Unlock()
	return entry.Parent.State.entryCache.entries[entry.Name] != nil
}

// dropCachedEntry records that the kernel removes entry.
func (t *inodeTable) dropCachedEntry(entry dentry) {
	t.Lock()
	defer t.Unlock()
	entry.Parent.State.entryCache.set(entry.Name, nil)
}

// moveCachedEntryLocked records a rename by the kernel, whose entries keep their timeouts.
func moveCachedEntryLocked(source, target dentry, isExchange bool) {
	moved, displaced := source.Parent.State.entryCache.entries[source.Name], target.Parent.State.entryCache.entries[target.Name]
	if !isExchange {
		displaced = nil
	}
	source.Parent.State.entryCache.set(source.Name, displaced)
	target.Parent.State.entryCache.set(target.Name, moved)
}

// listUncheckedEntries returns the cached entries of directory that are not known to be in version.
func (t *inodeTable) listUncheckedEntries(directory *inode, version id.Version) (unchecked map[string]*cachedEntry) {
	t.Lock()
	defer t.Unlock()
	return t.listUncheckedEntriesLocked(directory, version)
}

func (t *inodeTable) listUncheckedEntriesLocked(directory *inode, version id.Version) (unchecked map[string]*cachedEntry) {
	cache, tick := &directory.State.entryCache, t.clock.getTick()
	if cache.checkedVersion != version {
		cache.checkedVersion = version
		cache.changeCount.Add(1)
	}
	for name, cached := range cache.entries {
		if cached.expiryTick <= tick {
			delete(cache.entries, name)
		} else if cached.parentVersion != version {
			if unchecked == nil {
				unchecked = make(map[string]*cachedEntry)
			}
			unchecked[name] = cached
		}
	}
	return unchecked
}

// isUsable reports whether the kernel may still use cached for entry.
func (t *inodeTable) isUsable(entry dentry, cached *cachedEntry) bool {
	t.Lock()
	defer t.Unlock()
	if entry.Parent.State.entryCache.entries[entry.Name] != cached {
		return false
	}
	for _, reply := range t.pendingReplies {
		if reply.entry == cached {
			return true
		}
	}
	return time.Now().Before(cached.expiryTime)
}

// readDirectoryAfterOutdatedEntries returns the request's directory once the kernel has no entry there that it lacks.
// The node may be one of readPermissions. It reads the directory again while it waits, because an
// entry may be newer than the version that it has read.
func (r *request) readDirectoryAfterOutdatedEntries() (directory tree.Node, err error) {
	if directory, err = r.readPermissions(); directory.Exists() || err != nil {
		return directory, err
	}
	for {
		err := r.ReadDirectory(func(_ *tree.Snapshot, current tree.Node) error {
			directory = current
			return nil
		})
		if err != nil {
			return tree.Node{}, err
		}
		if isOutdated, err := r.hasOutdatedEntry(directory); err != nil || !isOutdated {
			return directory, err
		}
		if !goroutine.Sleep(r, expiryPollInterval) {
			return tree.Node{}, r.Err()
		}
	}
}

func (r *request) hasOutdatedEntry(directory tree.Node) (bool, error) {
	for name, cached := range r.fs.inodes.listUncheckedEntries(r.Inode, directory.Pointer.Version) {
		if isOutdated, err := r.isOutdatedEntry(directory, name, cached); err != nil || isOutdated {
			return isOutdated, err
		}
	}
	return false, nil
}

// isOutdatedEntry reports whether the kernel may still use cached although directory lacks it.
func (r *request) isOutdatedEntry(directory tree.Node, name string, cached *cachedEntry) (bool, error) {
	t := &r.fs.inodes
	isCurrent, err := r.hasEntry(directory, name, cached.identity)
	if err != nil || !isCurrent {
		return err == nil && t.isUsable(r.Inode.NewEntry(name), cached), err
	}
	t.Lock()
	defer t.Unlock()
	cached.parentVersion = directory.Pointer.Version
	return false, nil
}

func (r *request) hasEntry(directory tree.Node, name string, identity id.Identity) (bool, error) {
	if !directory.Exists() {
		return false, nil
	}
	entry, _, err := r.fs.Tree.Versions.LookupEntry(r, directory.Root.Content, name)
	return entry.Identity == identity, tree.ClassifyBlockError(err)
}

// verifyPathAfterPause fails with ESTALE, upon which the kernel walks the path again without its cache, if an entry
// that was cached before a pause or suspend can have led to the request's directory and is outdated. A walk that starts
// below that entry, at a working directory or descriptor, comes back unchanged and is then answered. lookupName is the
// name of a LOOKUP, else empty.
func (r *request) verifyPathAfterPause(lookupName string) error {
	t := &r.fs.inodes
	if r.Inode.Kind != nodes.CurrentDirectory || !t.clock.wasPaused() {
		return nil
	}
	for directory, depth := r.Inode, 0; depth < nodes.MaxDepth; depth++ {
		entry, cached := t.findCachedEntry(directory)
		if cached == nil {
			return nil // The walk made a request for this entry, which verified those above it.
		}
		var isCurrent bool
		err := r.ReadTree(func(snapshot *tree.Snapshot) error {
			parent, err := snapshot.Load(r, entry.Parent.Identity)
			if err == nil {
				isCurrent, err = r.hasEntry(parent, entry.Name, directory.Identity)
			}
			return err
		})
		if err != nil {
			return err
		}
		if !isCurrent && t.countStaleAnswer(cached, r.Caller.Pid, r.Inode.NewEntry(lookupName)) {
			return syscall.ESTALE
		}
		directory = entry.Parent
	}
	return nil
}

// findCachedEntry returns the entry of directory, and its record if it can still lead to a request.
func (t *inodeTable) findCachedEntry(directory *inode) (dentry, *cachedEntry) {
	t.Lock()
	defer t.Unlock()
	if entry := directory.GetEntryLocked(); entry.Parent != nil {
		cached := entry.Parent.State.entryCache.entries[entry.Name]
		if cached != nil && cached.identity == directory.Identity && t.clock.getTick() < cached.expiryTick {
			return entry, cached
		}
	}
	return dentry{}, nil
}

// countStaleAnswer reports whether the thread has yet to walk again because of cached. It is looking up lookup.
func (t *inodeTable) countStaleAnswer(cached *cachedEntry, threadID uint32, lookup dentry) bool {
	t.Lock()
	defer t.Unlock()
	// The kernel absorbs an error from revalidating an entry, and repeats the lookup within the same walk.
	answersPerWalk := 1
	if len(lookup.GetInodesLocked()) > 0 {
		answersPerWalk = 2
	}
	if cached.staleAnswerCounts == nil {
		cached.staleAnswerCounts = make(map[uint32]int)
	}
	cached.staleAnswerCounts[threadID]++
	return cached.staleAnswerCounts[threadID] <= answersPerWalk
}
