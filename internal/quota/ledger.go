package quota

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/version"
)

// byteCounts is the usage of one user or of all.
type byteCounts struct{ current, history, snapshot int64 }

func (b *byteCounts) add(other byteCounts, sign int64) {
	b.current += sign * other.current
	b.history += sign * other.history
	b.snapshot += sign * other.snapshot
}

// encode hides the negative figures that a lost report can leave until the next count.
func (b byteCounts) encode(name string) *quotapb.Usage {
	return &quotapb.Usage{Name: []byte(name), CurrentBytes: max(b.current, 0), HistoryBytes: max(b.history, 0), SnapshotBytes: max(b.snapshot, 0)}
}

type userUsage struct {
	user unique.Handle[string]
	byteCounts
}

func (u userUsage) isZero() bool { return u.byteCounts == byteCounts{} }

type userUsages []userUsage

func (u *userUsages) add(usage userUsage, sign int64) {
	position := slices.IndexFunc(*u, func(known userUsage) bool { return known.user == usage.user })
	if position < 0 {
		position, *u = len(*u), append(*u, userUsage{user: usage.user})
	}
	(*u)[position].add(usage.byteCounts, sign)
}

func (u *userUsages) addAll(usages userUsages, sign int64) {
	for _, usage := range usages {
		u.add(usage, sign)
	}
}

// charge is what a version of a file counts, once in each subtree that has one of directories.
type charge struct {
	directories []id.Identity
	userUsage
}

// account has the usage of a directory with everything below it. A deleted directory stays below its last parent.
type account struct {
	parent *account // nil for the root, and until it is known
	// parentIndex is a commit index at which parent was right.
	parentIndex id.CommitIndex
	// users has the usage of the files in one directory, and sharedUsers that of groups.
	users, sharedUsers userUsages
	groups             map[*linkGroup]bool
}

// addUsage adds usage to a and its ancestors. a may be nil.
func (a *account) addUsage(usage userUsage, sign int64) {
	for ; a != nil; a = a.parent {
		a.users.add(usage, sign)
	}
}

// ledger is a count of the tree at one commit index, plus the deltas of later commits. Both only add, so they can arrive
// in any order. It is safe for concurrent use.
type ledger struct {
	index id.CommitIndex
	// retention is set before the count, and is zero without one.
	retention   retentionState
	resolveLock *semaphore.Weighted

	mu       sync.Mutex
	accounts map[id.Identity]*account
	// orphans are the directories that have usage and no known parent.
	orphans      map[id.Identity]bool
	groups       map[string]*linkGroup // by packed directories
	restorations map[version.Origin]*restoration
	// unresolvedOrigins still count as history. Each has the directories of a copy.
	unresolvedOrigins map[version.Origin][]id.Identity
	// reportedCharges has the commits after index that have charged a quota, and whose deltas have all arrived.
	reportedCharges map[id.CommitIndex]bool
	// measurements has the directories that have moved into a quota with files that other peers have yet to report.
	measurements map[id.Identity]measurement
}

// measurement is the size of a directory according to the peer that has moved it.
type measurement struct {
	byteCount  int64
	reportTime time.Time
}

func newLedger(index id.CommitIndex) *ledger {
	return &ledger{
		index: index, resolveLock: semaphore.NewWeighted(1), accounts: map[id.Identity]*account{id.RootIdentity: {}},
		orphans: map[id.Identity]bool{}, groups: map[string]*linkGroup{}, reportedCharges: map[id.CommitIndex]bool{},
		restorations: map[version.Origin]*restoration{}, unresolvedOrigins: map[version.Origin][]id.Identity{},
		measurements: map[id.Identity]measurement{},
	}
}

func (l *ledger) getAccountLocked(directory id.Identity) *account {
	found := l.accounts[directory]
	if found == nil {
		found = &account{}
		l.accounts[directory], l.orphans[directory] = found, true
	}
	return found
}

// addCharge takes the Origin of the version and, if it is no longer current, the commit index of its successor.
func (l *ledger) addCharge(added charge, origin version.Origin, replacedIndex id.CommitIndex) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if origin == (version.Origin{}) {
		l.addChargeLocked(added, 1)
	} else {
		l.addRestoredLocked(origin, added, replacedIndex)
	}
}

func (l *ledger) addChargeLocked(added charge, sign int64) {
	switch {
	case added.isZero():
	case len(added.directories) == 1:
		l.getAccountLocked(added.directories[0]).addUsage(added.userUsage, sign)
	case len(added.directories) > 1:
		l.addSharedUsageLocked(added.directories, added.userUsage, sign)
	}
}

// setParent records that directory was in parent at index, unless a later parent is known. A move that arrives before an
// earlier one may seem to form a cycle. The directory is then left as an orphan, whose parent is read again.
func (l *ledger) setParent(directory, parent id.Identity, index id.CommitIndex) {
	l.mu.Lock()
	defer l.mu.Unlock()
	moved, destination := l.getAccountLocked(directory), l.getAccountLocked(parent)
	if index < moved.parentIndex || directory == id.RootIdentity {
		return
	}
	delete(l.orphans, directory)
	for ancestor := destination; ancestor != nil; ancestor = ancestor.parent {
		if ancestor == moved {
			destination, l.orphans[directory] = nil, true
			break
		}
	}
	groups := slices.Collect(maps.Keys(moved.groups))
	for _, group := range groups {
		l.detachGroupLocked(group)
	}
	for _, usage := range moved.users {
		moved.parent.addUsage(usage, -1)
		destination.addUsage(usage, 1)
	}
	moved.parent, moved.parentIndex = destination, index
	for _, group := range groups {
		l.attachGroupLocked(group)
	}
}

// applyDelta ignores a commit that the count includes.
func (l *ledger) applyDelta(delta *quotapb.Delta) {
	switch index := id.CommitIndex(delta.CommitIndex); {
	case index <= l.index:
	case len(delta.Parent) > 0:
		l.setParent(id.Identity(delta.Directory), id.Identity(delta.Parent), index)
	default:
		counts := byteCounts{current: delta.CurrentBytes, history: delta.HistoryBytes}
		directories := append(unpackIdentities(delta.OtherDirectories), id.Identity(delta.Directory))
		added := charge{directories, userUsage{unique.Make(string(delta.User)), counts}}
		l.addCharge(added, decodeOrigin(delta.Origin), index)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(delta.Parent) > 0 && delta.CurrentBytes > 0 && id.CommitIndex(delta.CommitIndex) > l.index {
		l.measurements[id.Identity(delta.Directory)] = measurement{delta.CurrentBytes, time.Now()}
		l.countUnreportedBytesLocked(id.Identity(delta.Directory))
	}
	if delta.CompletesCharge {
		l.reportedCharges[id.CommitIndex(delta.CommitIndex)] = true
	}
}

// lacksCharge takes the commit index of a policypb.Charge. Totals that are read afterwards include one that l does not lack.
func (l *ledger) lacksCharge(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return id.CommitIndex(index) > l.index && !l.reportedCharges[id.CommitIndex(index)]
}

// takeOrphans returns up to limit orphans, and forgets that they are.
func (l *ledger) takeOrphans(limit int) (orphans []id.Identity) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for directory := range l.orphans {
		if len(orphans) == limit {
			break
		}
		orphans = append(orphans, directory)
		delete(l.orphans, directory)
	}
	return orphans
}

func (l *ledger) listUsers(directory id.Identity) []userUsage {
	l.mu.Lock()
	defer l.mu.Unlock()
	if found := l.accounts[directory]; found != nil {
		users := slices.Clone(found.users)
		users.addAll(found.sharedUsers, 1)
		return users
	}
	return nil
}

func (l *ledger) sumReportedUsageLocked(directory id.Identity) (total byteCounts) {
	if found := l.accounts[directory]; found != nil {
		for _, usage := range slices.Concat(found.users, found.sharedUsers) {
			total.add(usage.byteCounts, 1)
		}
	}
	return total
}

// countUnreportedBytesLocked deletes the measurement of directory once the reports have reached it.
func (l *ledger) countUnreportedBytesLocked(directory id.Identity) int64 {
	total := l.sumReportedUsageLocked(directory)
	byteCount := max(l.measurements[directory].byteCount-total.current-total.history-total.snapshot, 0)
	if byteCount == 0 {
		delete(l.measurements, directory)
	}
	return byteCount
}

// hasOverdueMeasurement reports whether the files of a moved directory have stayed unreported for reportTimeout.
func (l *ledger) hasOverdueMeasurement() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for directory, measured := range l.measurements {
		if l.countUnreportedBytesLocked(directory) > 0 && time.Since(measured.reportTime) > reportTimeout {
			return true
		}
	}
	return false
}

func (l *ledger) getTotal(directory id.Identity) byteCounts {
	l.mu.Lock()
	defer l.mu.Unlock()
	total := l.sumReportedUsageLocked(directory)
	for moved := range l.measurements {
		if l.isBelowLocked(moved, directory) {
			total.current += l.countUnreportedBytesLocked(moved)
		}
	}
	return total
}
