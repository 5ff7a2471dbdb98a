package quota

import (
	"slices"
	"sync"
	"unique"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
)

// byteCounts is the usage of one user or of all.
type byteCounts struct{ current, history, snapshot int64 }

func (b *byteCounts) add(other byteCounts, sign int64) {
	b.current += sign * other.current
	b.history += sign * other.history
	b.snapshot += sign * other.snapshot
}

// encode hides the negative figures that a lost report or a hard link can leave until the next count.
func (b byteCounts) encode(name string) *quotapb.Usage {
	return &quotapb.Usage{Name: []byte(name), CurrentBytes: max(b.current, 0), HistoryBytes: max(b.history, 0), SnapshotBytes: max(b.snapshot, 0)}
}

type userUsage struct {
	user unique.Handle[string]
	byteCounts
}

// account has the usage of a directory with everything below it. A deleted directory stays below its last parent.
type account struct {
	parent *account // nil for the root, and until it is known
	// parentIndex is a commit index at which parent was right.
	parentIndex id.CommitIndex
	users       []userUsage
}

// addUsage adds usage to a and its ancestors. a may be nil.
func (a *account) addUsage(usage userUsage, sign int64) {
	for ; a != nil; a = a.parent {
		position := slices.IndexFunc(a.users, func(known userUsage) bool { return known.user == usage.user })
		if position < 0 {
			position, a.users = len(a.users), append(a.users, userUsage{user: usage.user})
		}
		a.users[position].add(usage.byteCounts, sign)
	}
}

// ledger is a count of the tree at one commit index, plus the deltas of later commits. Both only add, so they can arrive
// in any order. It is safe for concurrent use.
type ledger struct {
	index id.CommitIndex

	mu       sync.Mutex
	accounts map[id.Identity]*account
	// orphans are the directories that have usage and no known parent.
	orphans map[id.Identity]bool
}

func newLedger(index id.CommitIndex) *ledger {
	return &ledger{index: index, accounts: map[id.Identity]*account{id.RootIdentity: {}}, orphans: map[id.Identity]bool{}}
}

func (l *ledger) getAccountLocked(directory id.Identity) *account {
	found := l.accounts[directory]
	if found == nil {
		found = &account{}
		l.accounts[directory], l.orphans[directory] = found, true
	}
	return found
}

func (l *ledger) addUsage(directory id.Identity, user string, counts byteCounts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.getAccountLocked(directory).addUsage(userUsage{unique.Make(user), counts}, 1)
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
	for _, usage := range moved.users {
		moved.parent.addUsage(usage, -1)
		destination.addUsage(usage, 1)
	}
	moved.parent, moved.parentIndex = destination, index
}

// applyDelta ignores a commit that the count includes.
func (l *ledger) applyDelta(delta *quotapb.Delta) {
	switch index := id.CommitIndex(delta.CommitIndex); {
	case index <= l.index:
	case len(delta.Parent) > 0:
		l.setParent(id.Identity(delta.Directory), id.Identity(delta.Parent), index)
	default:
		l.addUsage(id.Identity(delta.Directory), string(delta.User), byteCounts{current: delta.CurrentBytes, history: delta.HistoryBytes})
	}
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
		return slices.Clone(found.users)
	}
	return nil
}

func (l *ledger) getTotal(directory id.Identity) (total byteCounts) {
	for _, usage := range l.listUsers(directory) {
		total.add(usage.byteCounts, 1)
	}
	return total
}
