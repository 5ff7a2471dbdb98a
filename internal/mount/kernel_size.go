package mount

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/process"
)

// The kernel discards attributes that overlap an extending call or a notification, but still passes them on to stat. A
// mapping of that size would end beyond the kernel's own, and get SIGBUS.

const (
	// kernelSizeTimeout is how long a stat waits for an extending call to return.
	kernelSizeTimeout = 5 * time.Second
	// The interval between two checks doubles from minSizePollInterval to maxSizePollInterval.
	minSizePollInterval, maxSizePollInterval = 50 * time.Microsecond, 20 * time.Millisecond
)

// waitForKernelSize delays a stat that will report size until the kernel has it too, if the caller has the file open.
func (r *request) waitForKernelSize(size int64, inodeNumber uint64) {
	file, threadID := r.Inode.State.file, r.Caller.Pid
	if _, isOwn := r.fs.sizeRefreshers.Load(threadID); isOwn || !file.MayExceedKernelSize(threadID, size) {
		return
	}
	deadline := time.Now().Add(kernelSizeTimeout)
	r.fs.findCallerDescriptor(threadID, inodeNumber, file.IsReadBy(r.getCaller().ProcessID), func(descriptor process.Descriptor) bool {
		for interval, isCurrent := minSizePollInterval, false; ; interval = min(2*interval, maxSizePollInterval) {
			cachedSize, err := descriptor.GetCachedSize()
			if err == nil && cachedSize >= size {
				file.ConfirmKernelSize(size)
				return true
			}
			if err != nil || isCurrent { // The descriptor has another version, or the file has shrunk.
				return false
			}
			fetchedSize, cachedSize, err := r.fs.refreshSize(descriptor)
			if isCurrent = cachedSize >= min(size, fetchedSize); err != nil || (!isCurrent && (time.Now().After(deadline) || !goroutine.Sleep(r, interval))) {
				return false
			}
		}
	})
}

// findCallerDescriptor calls matches with the descriptor of the thread's system call, or else, if searchesAll is set, with
// each of its descriptors for inodeNumber until it returns true.
func (fs *fileSystem) findCallerDescriptor(threadID uint32, inodeNumber uint64, searchesAll bool, matches func(process.Descriptor) bool) {
	matchesOnMount := func(descriptor process.Descriptor) bool {
		return descriptor.IsOnFileSystemOf(fs.Directory) && matches(descriptor)
	}
	if descriptor, isOfFile := process.ReadCallDescriptor(threadID, inodeNumber); isOfFile {
		matchesOnMount(descriptor)
	} else if searchesAll {
		process.HoldsDescriptor(threadID, inodeNumber, matchesOnMount)
	}
}

// refreshSize makes the kernel fetch the attributes of the descriptor's file. cachedSize is the size that it has afterwards.
func (fs *fileSystem) refreshSize(descriptor process.Descriptor) (fetchedSize, cachedSize int64, err error) {
	fs.Kernel.EnsureReader()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	fs.sizeRefreshers.Store(threadID, nil)
	defer fs.sizeRefreshers.Delete(threadID)
	if fetchedSize, err = descriptor.FetchSize(); err == nil {
		cachedSize, err = descriptor.GetCachedSize()
	}
	return fetchedSize, cachedSize, err
}
