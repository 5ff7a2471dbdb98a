package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/namespace"
)

// The kernel pads the last cached page with zeros. It takes over a larger size before it drops that page, and another reader
// can copy the zeros in between. So no size is reported until that page is gone. Even then a reader may still hold it,
// so one that is known to open a growing file does not use the page cache at all.

// growth is the state of the changes that may extend a File without passing through its pages. It needs Table.mu.
type growth struct {
	activeCount int
	// paddingOffset is the smallest size at the start of one of them.
	paddingOffset int64
	// wasExtended reports that the open File has followed another workstation's appends.
	wasExtended bool
}

func (h *Handle) recordWriteMode(mode WriteMode) {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	h.hasWritten, h.isAppending = true, mode == WriteAppending
}

func (h *Handle) readsPagesLocked() bool { return h.intent.Reads && h.Caching != BypassPages }

// bypassPagesOfGrowingFile is for a read-only open. A write-only descriptor may be given O_APPEND before its first write, as GNU
// make does. Its appends then enter the pages at the kernel's size, and not at the offset of their commit.
func (o *opening) bypassPagesOfGrowingFile() {
	f := o.file
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if o.rule == namespace.RuleLog || f.growth.wasExtended || f.hasHandleLocked(func(other *Handle) bool {
		return other.intent.Writes && (other.mayAppend() || other.isAppending || (!other.intent.Reads && !other.hasWritten))
	}) {
		o.Caching = BypassPages
	}
}

// beginGrowth precedes such a change. The caller holds editMu, and calls end once it has dropped the pages at the old end.
func (f *File) beginGrowth() (end func()) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	g := &f.growth
	if g.activeCount == 0 || f.state.Size < g.paddingOffset {
		g.paddingOffset = f.state.Size
	}
	g.activeCount++
	return func() {
		f.table.mu.Lock()
		defer f.table.mu.Unlock()
		g.activeCount--
	}
}

// DropPadding precedes giving the kernel size, which the File has had. The caller holds no mutex, and serves no request for
// which the kernel locks a page.
func (f *File) DropPadding(size int64) {
	var g growth
	f.table.mu.Lock()
	if f.hasHandleLocked((*Handle).isReadable) {
		g = f.growth
	}
	f.table.mu.Unlock()
	if g.activeCount > 0 && size > g.paddingOffset {
		f.table.Kernel.InvalidatePages(f.ID, g.paddingOffset)
	}
}

func (f *File) recordExtension() {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.growth.wasExtended = true
	f.resizeCount++
}

// limitToSavedSize returns the length of a read. That of a follower ends before appends whose commit is slow, if another
// workstation appends too. The File would otherwise have to keep their local order, and could follow no more.
func (h *Handle) limitToSavedSize(ctx context.Context, offset int64, length int) int {
	f := h.file
	f.table.mu.Lock()
	isLimited, state := !h.intent.Writes && h.hasReachedEnd.Load() && f.growth.wasExtended && f.view == viewClean, f.state
	f.table.mu.Unlock()
	if !isLimited {
		return length
	}
	if state.HasUnsavedContent && offset+int64(length) > state.Node.Root.Content.Size {
		unlock := f.lockForReading(ctx)
		wasRead := f.appends != nil && f.appends.wasRead.Load()
		if unlock(); wasRead { // Their order is fixed, and a second read must not return less than the first.
			return length
		}
	}
	state, view := f.getView()
	if view != viewClean {
		return length
	}
	return int(min(int64(length), max(state.Node.Root.Content.Size-offset, 0)))
}
