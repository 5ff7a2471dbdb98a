package openfile

import (
	"slices"
)

// FUSE does not report a mapping. A handle is known to have one if a page has arrived through it, or if /proc has shown one
// of its user. Any other read-write handle may have had one until a moment ago, because munmap sends the pages at once.
// The callers of these functions hold no mutex: reading a process's mappings can wait for its writes.

// mappedWritesOrigin is what is known of the processes that have dirtied the pages of a File's mapped writes.
type mappedWritesOrigin uint8

const (
	originAnyOpener mappedWritesOrigin = iota
	// originCurrentMappers is that of pages which the exit of a killed process has sent. Whoever had unmapped the file
	// before has none among them.
	originCurrentMappers
	// originKilledMappers follows originCurrentMappers if no live process maps the file.
	originKilledMappers
)

// getMappedInodeNumber returns that of the File, and whether the kernel has ever written back a page of its mappings.
func (f *File) getMappedInodeNumber() (inodeNumber uint64, wasMapped bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.inodeNumber, f.openState != nil && f.wasMapped
}

// detectMapping reports whether the process has a shared mapping of a File that is known to be mapped, and records that.
func (h *Handle) detectMapping(processID uint32) bool {
	t := h.file.table
	inodeNumber, wasMapped := h.file.getMappedInodeNumber()
	if !wasMapped || !h.isReadWrite() {
		return false
	}
	mapped, _ := t.System.ListSharedMappings(processID)
	hasMapping := slices.Contains(mapped, inodeNumber)
	t.mu.Lock()
	defer t.mu.Unlock()
	h.isMapped = h.isMapped || hasMapping
	return hasMapping
}

// isClosedByMapper reports whether the close of caller acknowledges mapped writes. A child that starts a program closes
// what it has inherited too, and the kernel writes back the parent's pages as it does.
func (h *Handle) isClosedByMapper(caller Caller) bool {
	if _, wasMapped := h.file.getMappedInodeNumber(); !h.isReadWrite() || !wasMapped {
		return h.isReadWrite() && caller.ProcessID == h.opener.id
	}
	system, isOpenerMapping := h.file.table.System, h.detectMapping(h.opener.id)
	switch {
	case caller.ProcessID == h.opener.id:
		return true
	case system.WasKilled(caller.ThreadID):
		return false
	}
	return !isOpenerMapping || (system.IsFork(caller.ProcessID) && !h.detectMapping(caller.ProcessID))
}

// findSurvivingMapper follows the death of a process, and reports whether another has a writable mapping of the File.
func (f *File) findSurvivingMapper() bool {
	t := f.table
	inodeNumber, wasMapped := f.getMappedInodeNumber()
	if !wasMapped {
		return false
	}
	hasSurvivor := t.System.IsMappedWritable(inodeNumber)
	// An opener whose mappings cannot be read may be exiting normally, with its close still to come.
	mayHaveSurvivor := hasSurvivor || slices.ContainsFunc(f.getHandles(), func(handle *Handle) bool {
		if !handle.isReadWrite() || t.System.WasKilled(handle.opener.id) {
			return false
		}
		_, _, existenceErr := t.System.ReadProcess(handle.opener.id)
		_, err := t.System.ListSharedMappings(handle.opener.id)
		return existenceErr == nil && err != nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.openState != nil && f.mappedOrigin == originCurrentMappers {
		if f.mappedOrigin = originKilledMappers; mayHaveSurvivor {
			f.mappedOrigin = originAnyOpener
		}
	}
	return hasSurvivor
}

// resolveMappedOrigin precedes a call that could publish the pages that a killed process's exit has sent.
func (f *File) resolveMappedOrigin() {
	f.table.mu.Lock()
	isUnresolved := f.openState != nil && f.mappedOrigin == originCurrentMappers
	f.table.mu.Unlock()
	if isUnresolved {
		f.findSurvivingMapper()
	}
}
