package openfile

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
)

const (
	// processCheckInterval is how long a process ID is taken to name the same process.
	processCheckInterval = time.Second
	// sweepInterval is how often the state of processes that have exited is dropped.
	sweepInterval = 3 * time.Second
	maxAncestors  = 256
)

// process is one that has used the mount, or an ancestor of one. Its mutable fields are guarded by Table.mu.
type process struct {
	id, parentID uint32 // id is zero for a process that cannot be identified, which remembers nothing
	startTime    uint64

	checkTime time.Time
	// parent is loaded before the first change, and kept when the process is orphaned.
	parent       *process
	hasAncestors bool

	bases baseTable
	// locks are those that the process took, or that were taken through a handle that it opened.
	locks []*heldLock
	// readWriteHandles are those that the process has opened, which it or its children may have mapped.
	readWriteHandles map[*Handle]struct{}
	// orphanedLocks were held when an earlier run of the peer ended.
	orphanedLocks []id.Identity

	// lastSavedNames has, for each recently used directory, the name that the process saved last.
	lastSavedNames  map[id.Identity]string
	lastRefusedMove refusedMove
	lastReload      completedReload
	// record tells the keeper that a close by the process may save a write or end a lock.
	record   journal.Record
	isWriter bool
}

type processTable struct {
	byID map[uint32]*process
	// unsavedFiles has the content sequence of each empty file whose first content is not saved yet.
	unsavedFiles baseTable
	log          *baseLog
}

func (p *processTable) initialize(config Config) (err error) {
	p.byID = map[uint32]*process{}
	p.log = &baseLog{path: config.BaseLogPath, bootID: config.BootID, logger: config.Logger}
	p.unsavedFiles.owner = logOwner{log: p.log}
	if err := p.log.replay(p.restoreRecord); err != nil {
		return err
	}
	return p.log.rewrite(p.listTables())
}

func (p *processTable) add(processID, parentID uint32, startTime uint64) *process {
	added := &process{id: processID, parentID: parentID, startTime: startTime}
	added.bases.owner = logOwner{log: p.log, processID: processID, startTime: startTime}
	p.byID[processID] = added
	return added
}

func (p *processTable) restoreRecord(record logRecord) {
	table := &p.unsavedFiles
	if record.ProcessID != 0 {
		owner := p.byID[record.ProcessID]
		if owner == nil || owner.startTime != record.StartTime {
			owner = p.add(record.ProcessID, 0, record.StartTime)
		}
		table = &owner.bases
		if record.Key == getLockKey(record.Entry.Identity) {
			if owner.orphanedLocks = deleteValue(owner.orphanedLocks, record.Entry.Identity); record.Entry.Flags&entryPresent != 0 {
				owner.orphanedLocks = append(owner.orphanedLocks, record.Entry.Identity)
			}
		}
	}
	table.restore(record)
}

func (p *processTable) listTables() []*baseTable {
	tables := []*baseTable{&p.unsavedFiles}
	for _, owner := range p.byID {
		tables = append(tables, &owner.bases)
	}
	return tables
}

// findProcess returns the process of caller. It may read /proc, so it is not for a close.
func (t *Table) findProcess(caller Caller, needsAncestors bool) *process {
	found := t.loadProcess(caller.ProcessID)
	if needsAncestors {
		defer t.adoptInheritedLocks(found)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if found.bases.owner.uid = caller.Credentials.UID; needsAncestors {
		t.recordWriterLocked(found)
	}
	for child, depth := found, 0; needsAncestors && !child.hasAncestors && child.parentID != 0 && depth < maxAncestors; depth++ {
		parentID := child.parentID
		t.mu.Unlock()
		parent := t.loadProcess(parentID)
		t.mu.Lock()
		// A process that started later has only reused the parent's ID.
		if child.hasAncestors = true; parent.id == 0 || parent.startTime > child.startTime || parent.isOrDescendsFrom(child) {
			break
		}
		child.parent, child = parent, parent
	}
	return found
}

// linkChildren makes the caller the parent of its children, which its exit is about to orphan if this is its last close.
// It reads nothing of the caller that can block.
func (t *Table) linkChildren(caller Caller) {
	for _, childID := range t.System.ListChildren(caller.ThreadID) {
		child := t.loadProcess(childID)
		t.mu.Lock()
		parent := t.processes.byID[caller.ProcessID]
		if parent != nil && !child.hasAncestors && child.parentID == parent.id && !parent.isOrDescendsFrom(child) {
			child.parent, child.hasAncestors = parent, true
		}
		t.mu.Unlock()
	}
}

// linkChildrenAtExit is linkChildren for a caller that may only descend from a holder, like the shell of a background job.
func (t *Table) linkChildrenAtExit(caller Caller) {
	if len(t.System.ListChildren(caller.ThreadID)) > 0 && t.System.IsExiting(caller.ThreadID) {
		t.findProcess(caller, true)
		t.linkChildren(caller)
	}
}

func (t *Table) loadProcess(processID uint32) *process {
	now := time.Now()
	t.mu.Lock()
	known := t.processes.byID[processID]
	isChecked := known != nil && now.Sub(known.checkTime) < processCheckInterval
	t.mu.Unlock()
	if isChecked {
		return known
	}
	parentID, startTime, err := t.System.ReadProcess(processID)
	if err != nil {
		return new(process)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if known = t.processes.byID[processID]; known == nil || known.startTime != startTime {
		if known != nil {
			t.Journal.Delete(&known.record)
		}
		known = t.processes.add(processID, parentID, startTime)
	}
	known.parentID, known.checkTime = parentID, now
	return known
}

func (p *process) addHandleLocked(handle *Handle) {
	if !handle.isReadWrite() {
		return
	}
	if p.readWriteHandles == nil {
		p.readWriteHandles = map[*Handle]struct{}{}
	}
	p.readWriteHandles[handle] = struct{}{}
}

// isOrDescendsFrom needs Table.mu.
func (p *process) isOrDescendsFrom(ancestor *process) bool {
	for ; p != nil; p = p.parent {
		if p == ancestor {
			return true
		}
	}
	return false
}

// sweepProcesses frees the bases of the processes that have exited, until the Table stops.
func (t *Table) sweepProcesses() {
	for goroutine.Sleep(t.lifetime, sweepInterval) {
		t.mu.Lock()
		exited := slices.Collect(maps.Values(t.processes.byID))
		for threadID := range t.retries {
			t.findRetryLocked(threadID) // It removes one that has expired.
		}
		t.mu.Unlock()
		exited = slices.DeleteFunc(exited, func(candidate *process) bool {
			_, startTime, err := t.System.ReadProcess(candidate.id)
			return !errors.Is(err, fs.ErrNotExist) && (err != nil || startTime == candidate.startTime)
		})
		t.mu.Lock()
		for _, gone := range exited {
			if t.processes.byID[gone.id] == gone {
				delete(t.processes.byID, gone.id)
			}
			t.Journal.Delete(&gone.record)
			gone.bases, gone.lastSavedNames = baseTable{owner: logOwner{uid: gone.bases.owner.uid}}, nil
		}
		t.processes.log.compact(t.processes.listTables())
		t.mu.Unlock()
	}
}
