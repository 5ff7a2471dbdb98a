package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/process"
)

// A system call can take several requests, and an earlier process may have answered the first ones.

// maxFailedLookupCount is two, because the kernel absorbs the error of an entry's revalidation and looks the name up again.
const maxFailedLookupCount = 2

// interruptedChange is a journal.KindDetachedChange. The kernel is repeating its system call, which must not report the
// result of its own first attempt as EEXIST or ENOENT.
type interruptedChange struct {
	threadID   uint32
	systemCall string
	// directoryIDs are the inodes whose entries it changes.
	directoryIDs []uint64

	record            journal.Record
	failedLookupCount int
}

func (c *interruptedChange) codeRecord(codec *journal.Codec) {
	journal.CodeIntegers(codec, &c.threadID)
	codec.CodeStrings(&c.systemCall)
	journal.CodeIntegerSlice(codec, &c.directoryIDs)
}

// interruptedCalls is indexed by thread ID.
type interruptedCalls struct {
	changeCount atomic.Int32

	mu      sync.Mutex
	changes map[uint32]*interruptedChange
	// repeatedOpens has the threads that repeatUnnamedOpen has answered.
	repeatedOpens map[uint32]bool
}

func (c *runningChange) saveRecord() {
	saved := interruptedChange{threadID: c.request.Caller.Pid, systemCall: c.systemCall, directoryIDs: []uint64{c.request.Inode.ID}}
	for _, entry := range c.entries {
		if entry.Parent != nil {
			saved.directoryIDs = append(saved.directoryIDs, entry.Parent.ID)
		}
	}
	c.request.fs.Kernel.Journal.Save(&c.record, journal.KindDetachedChange, 0, saved.codeRecord)
}

func (fs *fileSystem) restoreInterruptedChanges() {
	calls := &fs.interruptedCalls
	calls.changes, calls.repeatedOpens = map[uint32]*interruptedChange{}, map[uint32]bool{}
	for _, inherited := range fs.Kernel.Journal.TakeRecords(journal.KindDetachedChange) {
		change := &interruptedChange{record: inherited.Record}
		change.codeRecord(&inherited.Codec)
		calls.changes[change.threadID] = change
	}
	calls.changeCount.Store(int32(len(calls.changes)))
}

// checkInterruptedChange fails a request of a call whose change an earlier process has detached.
func (r *request) checkInterruptedChange() error {
	calls := &r.fs.interruptedCalls
	if calls.changeCount.Load() == 0 {
		return nil
	}
	calls.mu.Lock()
	change := calls.changes[r.Caller.Pid]
	calls.mu.Unlock()
	if change == nil || !slices.Contains(change.directoryIDs, r.Inode.ID) {
		return nil
	}
	hasLeft := process.HasLeftSystemCall(change.threadID, change.systemCall)
	calls.mu.Lock()
	defer calls.mu.Unlock()
	if change.failedLookupCount++; hasLeft || r.Operation != "lookup" || change.failedLookupCount == maxFailedLookupCount {
		delete(calls.changes, change.threadID)
		calls.changeCount.Store(int32(len(calls.changes)))
		r.fs.Kernel.Journal.Delete(&change.record)
	}
	if hasLeft {
		return nil
	}
	return errkind.OutcomeUnknown.Errorf("the peer's process has ended during the change, which may have committed")
}

// repeatUnnamedOpen precedes an open for writing. If an earlier process has answered its lookup, the name that it uses, and
// with that its base, is unknown for a file with several. The kernel then walks the path again.
func (r *request) repeatUnnamedOpen() error {
	t, calls := &r.fs.inodes, &r.fs.interruptedCalls
	if !r.Inode.State.mayLackLookups || len(t.ListEntries(r.Inode)) < 2 {
		return nil
	}
	t.Lock()
	_, isLookedUp := t.findLookupLocked(r.Caller.Pid, r.Inode)
	t.Unlock()
	calls.mu.Lock()
	defer calls.mu.Unlock()
	if isLookedUp || calls.repeatedOpens[r.Caller.Pid] {
		return nil
	}
	calls.repeatedOpens[r.Caller.Pid] = true
	return syscall.ESTALE
}
