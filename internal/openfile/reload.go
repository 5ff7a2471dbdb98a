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
// base is unconfirmed until it has read every byte. A save over an unconfirmed base succeeds, and the replaced version
// is listed as a conflict for both authors.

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
}

type completedReload struct {
	base    namespace.Base
	content version.Content
	time    time.Time
}

// displacedVersion is a version that a process removed from its name without having read it.
type displacedVersion struct {
	node tree.Node
	// index is a commit index at which node was current.
	index id.CommitIndex
}

// beginReloadLocked returns the base of a process that opens node for reading, and had the base known.
func (o *opening) beginReloadLocked(known base, node tree.Node) base {
	next, size := base{Base: namespace.GetBase(node)}, node.Root.Content.Size
	if known.Base == next.Base {
		next = known
	} else {
		next.isUnconfirmed = known.isUnconfirmed || (known.isKnown() && known.Base != absentBase)
	}
	if next.isUnconfirmed = next.isUnconfirmed && size > 0; !next.isUnconfirmed || next.reloadCount >= maxReloadCount {
		return next
	}
	next.reloadCount++
	o.reload = &reload{node: node}
	if o.Caching = DropPages; size <= maxDirectReloadSize && !o.intent.Writes && o.file.table.Kernel.CanMapDirectHandles() {
		o.Caching = BypassPages
	}
	return next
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

func (h *Handle) recordRead(offset, length int64) {
	if h.Caching == KeepPages {
		return
	}
	t := h.file.table
	t.mu.Lock()
	defer t.mu.Unlock()
	pending := h.reload
	if pending == nil || h.file.contentSequence != pending.node.Root.ContentSequence || h.file.view != viewClean || len(pending.read) >= maxRangeCount {
		return
	}
	content, reloaded := pending.node.Root.Content, namespace.GetBase(pending.node)
	if pending.read.add(offset, offset+length); !pending.read.contains(0, content.Size) {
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

// listOverwrite lists the version that a save through the handle may overwrite unread, if any. The caller holds editMu.
func (h *Handle) listOverwrite(ctx context.Context, changes *changeSet) error {
	t := h.file.table
	known := h.getOpenerBase()
	if !known.isUnconfirmed || h.isLockedSQLiteJournal(changes) {
		return nil
	}
	t.mu.Lock()
	isRead := h.reload != nil && h.reload.read.containsAll(changes.getChangedRanges(), h.reload.node.Root.Content.Size)
	t.mu.Unlock()
	if isRead {
		return nil
	}
	current, err := t.loadDisplaced(ctx, h.file.GetIdentity())
	if err != nil || changes.base.Check(current.node) != nil || !t.mayOverwriteUnread(h.credentials, known, h.rule, current.node) {
		return err
	}
	if err := t.recordOverwrite(ctx, h.credentials, h.getName(), current); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.opener.bases.setContent(base{Base: changes.base})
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
