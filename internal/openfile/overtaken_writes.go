package openfile

import "time"

// The kernel copies a write into its page before it sends the request. If another thread makes it drop that page and reads it
// again in between, the page lacks the write. So after a write that such a read may have overtaken, the next read drops it.

// extensionPeriod is how long a file counts as growing after a write has extended it. Its pages are not dropped then, because a
// follower could overtake the next extension in the same way, and would read zeros.
const extensionPeriod = time.Second

// overtakenWrites needs Table.mu.
type overtakenWrites struct {
	// readerThreadID has read since the last cached write, or is zero. hasSeveralReaders reports that another thread has too.
	readerThreadID    uint32
	hasSeveralReaders bool
	// writeCount counts the writes that may have been overtaken, and droppedCount those whose pages were dropped since.
	writeCount, droppedCount uint64
	// offset is the lowest of the rest.
	offset        int64
	extensionTime time.Time
}

func (o *overtakenWrites) isPending() bool { return o.droppedCount < o.writeCount }

// RecordReader precedes each Read for the kernel.
func (h *Handle) RecordReader(threadID uint32) {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	o := &h.file.overtaken
	o.hasSeveralReaders = o.hasSeveralReaders || (o.readerThreadID != 0 && o.readerThreadID != threadID)
	o.readerThreadID = threadID
}

// recordCachedWrite follows a write of the thread at offset.
func (f *File) recordCachedWrite(threadID uint32, offset int64, extends bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	o := &f.overtaken
	mayBeOvertaken := o.hasSeveralReaders || (o.readerThreadID != 0 && o.readerThreadID != threadID)
	if mayBeOvertaken && (!extends || o.writeCount > 0) && time.Since(o.extensionTime) >= extensionPeriod {
		if !o.isPending() || offset < o.offset {
			o.offset = offset
		}
		o.writeCount++
	}
	if o.readerThreadID, o.hasSeveralReaders = 0, false; extends {
		o.extensionTime = time.Now()
	}
}

// dropOvertakenPages precedes a read of the page cache. The caller holds no mutex.
func (f *File) dropOvertakenPages() {
	f.table.mu.Lock()
	previous := f.overtaken
	f.table.mu.Unlock()
	if !previous.isPending() {
		return
	}
	f.table.Kernel.InvalidatePages(f.ID, previous.offset)
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.overtaken.droppedCount = max(f.overtaken.droppedCount, previous.writeCount)
}
