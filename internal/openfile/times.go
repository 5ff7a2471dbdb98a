package openfile

import "time"

// Other workstations see the old version until the commit. With the time of its last write, a save could look older than what
// they have built from that version meanwhile. So it gets the time of its commit, unless a writer has set or seen the other.

// RecordStat notes that the process has asked for the File's attributes. git stores those that it sees before its close.
// Appends are committed by a timer or a read, which must not change the times that any process has seen, as tar checks.
func (f *File) RecordStat(processID uint32) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.hasHandleLocked(func(handle *Handle) bool {
		return f.view == viewClean || (handle.isWritable() && handle.opener.id == processID)
	}) {
		f.state.HasProvisionalTimes = false
	}
}

// getSavedTimes returns the modification and change times for a commit. They are zero where it is to use its own.
func (s State) getSavedTimes() (modifyTime, changeTime time.Time) {
	if s.HasProvisionalTimes {
		return time.Time{}, time.Time{}
	}
	return s.ModifyTime, s.ChangeTime
}
