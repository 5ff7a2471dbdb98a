package openfile

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A process that opens a colleague's newer version may be reloading it, or only be making a thumbnail or a backup. Its
// base is unread until it has read one byte, and unconfirmed until it has read all. A save that replaces an unread base is
// stale. One over an unconfirmed base succeeds, and the replaced version is listed as a conflict for both authors.

const (
	// maxReloadCount bounds the opens that bypass the page cache to confirm one version.
	maxReloadCount = 4
	// maxDirectReloadSize is the size up to which the kernel's readahead could make a header look like the whole file.
	maxDirectReloadSize = 1 << 20
	// backupWindow is how long after a reload a copy of the same content shows that it served a backup.
	backupWindow = 5 * time.Second
)

// reload has the bytes of one version that a handle has read.
type reload struct {
	node tree.Node
	read rangeSet
	// isLocked reports that the handle has taken a lock, under which the reads of the user's other processes count too.
	isLocked bool
	// isExtension reports that the handle has moved on to node. The kernel reads whole pages for it, so reading all of node
	// lets the opener remove that, and not replace it.
	isExtension bool
}

type completedReload struct {
	base    namespace.Base
	content version.Content
	time    time.Time
}

// refusedMove is a version that a process was not allowed to rename away.
type refusedMove struct {
	base namespace.Base
	time time.Time
}

// recordRefusedMove expects a copy of the file, with which an editor makes its backup instead, perhaps on another disk.
func (c entryChange) recordRefusedMove(used *usedName, refusal error) {
	if errkind.Of(refusal) == errkind.Stale && used.rule != namespace.RuleScene {
		c.table.mu.Lock()
		defer c.table.mu.Unlock()
		c.lastRefusedMove = refusedMove{used.expected, time.Now()}
	}
}

// followsRefusedMoveLocked reports whether the process is about to overwrite in place what it could not move to a backup.
func (p *process) followsRefusedMoveLocked(opened namespace.Base) bool {
	return p.lastRefusedMove.base == opened && time.Since(p.lastRefusedMove.time) < backupWindow
}

// beginReloadLocked returns the base of a process that opens node for reading, and had the base known.
func (o *opening) beginReloadLocked(known base, node tree.Node) base {
	t, next, size := o.file.table, base{Base: namespace.GetBase(node)}, node.Root.Content.Size
	if known.Base == next.Base {
		next = known
	} else {
		isForeign := !t.isOwnVersion(o.credentials, node)
		hasOlder := known.isKnown() && known.Base != absentBase
		next.isUnconfirmed = hasOlder || (isForeign && (known.isKnown() || known.isUnconfirmed))
		next.isUnread = known.isUnread || (hasOlder && isForeign && !known.isAssumed)
		next.isAssumed = o.intent.Writes && (!hasOlder || known.isAssumed)
	}
	if next.isUnconfirmed = next.isUnconfirmed && size > 0; !next.isUnconfirmed || next.reloadCount >= maxReloadCount {
		next.isUnread = false // Its reads are not observed.
		return next
	}
	if !next.isUnread {
		next.reloadCount++
	}
	o.reload = &reload{node: node}
	if o.Caching != BypassPages {
		o.Caching = DropPages
	}
	if size <= maxDirectReloadSize && !o.intent.Writes && t.Kernel.CanMapDirectHandles() {
		o.Caching = BypassPages
	}
	return next
}

// recordLockedReadLocked advances the bases of the locker and of the handle's opener to node. A lock lets them change parts
// of that version, and the opener must still read it to replace it.
func (r *LockRequest) recordLockedReadLocked(node tree.Node) {
	h, next := r.handle, base{Base: namespace.GetBase(node)}
	if r.locker != h.opener && r.locker.bases.getContent(node.Identity).isKnown() {
		r.locker.bases.setContent(next)
	}
	known := h.opener.bases.getContent(node.Identity)
	if !known.isKnown() {
		return
	}
	// The user's own save may have been merged with a colleague's that came between.
	isNewer := known.Base != next.Base && (!h.file.table.isOwnVersion(h.credentials, node) || next.ContentSequence > known.ContentSequence+1)
	next.isUnconfirmed = (isNewer || known.isUnconfirmed) && node.Root.Content.Size > 0 && r.lock.Start < sqlitePendingByte
	if !next.isUnconfirmed {
		h.reload = nil
	} else if known.Base != next.Base || h.reload == nil || !h.reload.isLocked {
		locked := &reload{node: node, isLocked: true}
		if h.reload != nil && namespace.GetBase(h.reload.node) == next.Base {
			locked.read = h.reload.read
		}
		h.reload, r.mustDropPages = locked, true
	}
	h.saveReloadLocked()
	// A descriptor that cannot write may have been opened only for its lock, by a process that has read no version.
	next.isAssumed = known.isAssumed
	next.isUnread = next.isUnconfirmed && h.isReadWrite() && !known.isAssumed && len(h.reload.read) == 0 &&
		(known.isUnread || (known.Base != next.Base && !h.file.table.isOwnVersion(h.credentials, node)))
	h.opener.bases.setContent(next)
}

// recordReaderLocked follows an open for reading. Its opener may read for a holder of the file's lock, as a child does, through
// pages that need no request.
func (o *opening) recordReaderLocked() {
	for _, lock := range o.file.group.locks {
		holder := lock.handle.opener
		if known := holder.bases.getContent(lock.identity); known.isUnread && holder != o.opener {
			known.isUnread = false
			holder.bases.setContent(known)
		}
	}
}

// expectExtensionReads lets each handle record that it reads the bytes that next adds to previous.
func (f *File) expectExtensionReads(previous, next tree.Node) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, h := range f.handles {
		known := h.opener.bases.getContent(previous.Identity)
		if known.Base == namespace.GetBase(previous) && !known.isUnconfirmed {
			h.reload = &reload{node: next, isExtension: true}
			h.reload.read.add(0, previous.Root.Content.Size)
		} else if h.reload != nil && namespace.GetBase(h.reload.node) == namespace.GetBase(previous) {
			h.reload.node, h.reload.isExtension = next, true
			h.reload.read.remove(previous.Root.Content.Size, endOfFile)
		}
		h.saveReloadLocked()
	}
}

func getFollowedKey(identity id.Identity) uint64 { return hashKey('f', identity, "") }

// hasFollowed reports whether a descriptor of the caller has followed a file to the end of node.
func (c entryChange) hasFollowed(node tree.Node) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	entry := c.bases.find(getFollowedKey(node.Identity))
	return entry.Flags != 0 && entry.ContentSequence == node.Root.ContentSequence
}

// IsReloadEnd reports whether a read up to end would reach the last byte of a version that the handle is reloading.
func (h *Handle) IsReloadEnd(end int64) bool {
	if h.Caching != DropPages {
		return false
	}
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	return h.reload != nil && end >= h.reload.node.Root.Content.Size
}

// RecordCopy notes that the kernel has copied a range from the handle without reading it.
func (h *Handle) RecordCopy() { h.recordRead(0, 0) }

// recordRead follows a read through the handle. The other handles of the File may get those pages without a request.
func (h *Handle) recordRead(offset, length int64) {
	f := h.file
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, other := range f.handles {
		if other.reload == nil {
			continue
		}
		if known := other.opener.bases.getContent(other.reload.node.Identity); known.isUnread {
			known.isUnread, known.reloadCount = false, known.reloadCount+1
			other.opener.bases.setContent(known)
		}
		if other == h || (other.reload.isLocked && other.credentials.UID == h.credentials.UID && other.holdsLockLocked()) {
			other.advanceReloadLocked(offset, offset+length)
			other.saveReloadLocked()
		}
	}
}

func (h *Handle) holdsLockLocked() bool {
	for _, lock := range h.file.group.locks {
		if lock.handle == h {
			return true
		}
	}
	return false
}

func (h *Handle) advanceReloadLocked(start, end int64) {
	pending := h.reload
	if h.file.contentSequence != pending.node.Root.ContentSequence || h.file.view != viewClean || len(pending.read) >= maxRangeCount {
		return
	}
	content, reloaded := pending.node.Root.Content, namespace.GetBase(pending.node)
	if pending.read.add(start, end); !pending.read.contains(0, content.Size) {
		return
	}
	if pending.isExtension {
		h.opener.bases.setMarker(getFollowedKey(reloaded.Identity), reloaded, true)
		return
	}
	h.reload = nil
	if h.opener.bases.getContent(reloaded.Identity).Base == reloaded {
		h.opener.bases.setContent(base{Base: reloaded})
		h.opener.lastReload = completedReload{reloaded, content, time.Now()}
	}
}

// detectBackupLocked withdraws the confirmation of a reload if saved is a copy of what was read.
func (p *process) detectBackupLocked(saved tree.Node) {
	last := p.lastReload
	if time.Since(last.time) < backupWindow && saved.Identity != last.base.Identity && saved.Root.Content.Equal(last.content) &&
		p.bases.getContent(last.base.Identity).Base == last.base {
		p.bases.setContent(base{Base: last.base, isUnconfirmed: true})
	}
}

// mayOverwriteUnread reports whether replacing current is to be listed, for a process with the base known.
func (t *Table) mayOverwriteUnread(credentials *namespace.Credentials, known base, rule namespace.SaveRule, current tree.Node) bool {
	return known.isUnconfirmed && rule != namespace.RuleDescriptorOnly && current.Exists() && current.Root.Content.Size > 0 &&
		(known.isKnown() || !t.isOwnVersion(credentials, current))
}

// listOverwrite lists the version that a save through the handle may overwrite unread, if any. It fails if the save is known
// to replace that version unread. The caller holds editMu.
func (h *Handle) listOverwrite(ctx context.Context, changes *changeSet) error {
	t := h.file.table
	known := h.getOpenerBase()
	if changes.mayBePartial && !known.isUnread {
		return h.listInterruptedOverwrite(ctx, changes)
	}
	if !known.isUnconfirmed || (isSQLiteSideFile(h.getName()) && hasRecordLock(changes.guards)) {
		return nil
	}
	t.mu.Lock()
	isRead := h.reload != nil && h.reload.read.containsAll(changes.getChangedRanges(), h.reload.node.Root.Content.Size)
	t.mu.Unlock()
	size := h.file.getNode().Root.Content.Size
	isRewrite := changes.truncatedSize < size || changes.written.contains(0, size)
	if isRead || (!isRewrite && len(h.file.findWriterLocks(changes)) > 0) {
		return nil
	}
	current, err := t.loadDisplaced(ctx, h.file.GetIdentity())
	if err != nil || changes.base.Check(current.node) != nil || !t.mayOverwriteUnread(h.credentials, known, h.rule, current.node) {
		return err
	}
	if known.isUnread && isRewrite {
		return namespace.NewStaleError(current.node)
	}
	if err := t.recordOverwrite(ctx, h.credentials, h.getName(), current); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.opener.bases.setContent(base{Base: changes.base, isAssumed: known.isAssumed})
	return nil
}

// loadDisplaced returns the current version of identity, which may not exist.
func (t *Table) loadDisplaced(ctx context.Context, identity id.Identity) (*displacedVersion, error) {
	snapshot, err := t.tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	node, err := snapshot.Load(ctx, identity)
	return &displacedVersion{node, snapshot.GetIndex()}, err
}

func (t *Table) recordOverwrite(ctx context.Context, credentials *namespace.Credentials, name Name, overwritten *displacedVersion) error {
	err := t.Namespace.RecordOverwrite(ctx, credentials, name.Path, overwritten.node, overwritten.index)
	if errkind.Of(err) == errkind.Expired {
		return nil // The version left its name a retention period ago.
	}
	return err
}
