package openfile

// kernelSize is what is known of the size that limits the mappings of a File. It needs Table.mu.
type kernelSize struct {
	// confirmed is a size that the kernel has had since the File was last shorter.
	confirmed int64
	// writerThreadID has begun the last change, or is zero if the view has moved since.
	writerThreadID uint32
}

// MayExceedKernelSize reports whether a mapping of size bytes, which the File has had, may end beyond the kernel's size
// when the present call of the thread returns.
func (f *File) MayExceedKernelSize(threadID uint32, size int64) bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.hasHandleLocked((*Handle).isReadable) && size > f.kernelSize.confirmed && threadID != f.kernelSize.writerThreadID
}

// ConfirmKernelSize records that the kernel's size has reached size.
func (f *File) ConfirmKernelSize(size int64) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.openState != nil {
		f.kernelSize.confirmed = min(size, f.state.Size)
	}
}

// IsReadBy reports whether the process has opened a readable handle of the File.
func (f *File) IsReadBy(processID uint32) bool {
	return f.hasHandle(func(handle *Handle) bool { return handle.isReadable() && handle.opener.id == processID })
}
