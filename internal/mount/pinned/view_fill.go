package pinned

import (
	"context"
	"os"

	"github.com/pumalo/pumalo/internal/profile"
)

const (
	// maxFillCount bounds the batches that fill one view at once. Further ones are dropped.
	maxFillCount = 32
	// These bound what is read again after an advance, in one file and in all.
	maxRefillRangeCount = 32
	maxRefillFileCount  = 256
	maxRefillBytes      = 16 << 20
)

// Filler makes calls on a view from another process, so that the kernel caches their results.
type Filler interface {
	Fill(root *os.File, accesses []profile.Access) error
	GetProcessID() uint32
}

// startFill fills the kernel's caches in the background, unless the view is advancing.
func (v *View) startFill(accesses []profile.Access) {
	if v.fs.filler == nil || len(accesses) == 0 || !v.fillSlots.TryAcquire(1) {
		return
	}
	go func() {
		defer v.fillSlots.Release(1)
		if err := v.fs.filler.Fill(v.anchor, accesses); err != nil {
			v.fs.Logger.Debug("filling a view failed", "error", err)
		}
	}()
}

// pauseFills waits for the running fills, and drops new ones until resume is called.
func (v *View) pauseFills(ctx context.Context) (resume func(), err error) {
	return func() { v.fillSlots.Release(maxFillCount) }, v.fillSlots.Acquire(ctx, maxFillCount)
}

// isFill reports whether the request is a prediction, and not a task's own.
func (r *request) isFill() bool {
	return r.fs.filler != nil && r.GetThread().ProcessID == r.fs.filler.GetProcessID()
}

// recordRead reports a read to the task's profile, and in a view keeps it for listRefills.
func (r *request) recordRead(offset, length int64) {
	if !r.isFill() {
		r.getPredictions().Accesses.RecordRead(r.Inode.Identity, offset, length)
	}
	if !r.fs.isForTasks {
		return
	}
	r.fs.inodes.Lock()
	defer r.fs.inodes.Unlock()
	if content := &r.Inode.State; len(content.readRanges) < maxRefillRangeCount {
		content.readRanges = append(content.readRanges, profile.Range{Offset: offset, Length: length})
	}
}

// listRefills returns what was read of the files at entries, since the next task is likely to read their new versions.
func (t *inodeTable) listRefills(entries []dentry) (accesses []profile.Access) {
	t.Lock()
	defer t.Unlock()
	var byteCount int64
	for _, entry := range entries {
		for _, file := range entry.GetInodesLocked() {
			if len(file.State.readRanges) == 0 || len(accesses) >= maxRefillFileCount || byteCount >= maxRefillBytes {
				continue
			}
			accesses = append(accesses, profile.Access{Path: file.Past.Path, Ranges: file.State.readRanges})
			for _, r := range file.State.readRanges {
				byteCount += r.Length
			}
			file.State.readRanges = nil
		}
	}
	return accesses
}
