package insync

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/ring/lease"
)

// Gate keeps a leader from committing an entry before the in-sync members have confirmed it. It delays the members'
// acknowledgements, as a network could, so that no other code can reveal such an entry. It lasts for one term. Only
// Term and IsOverdue are safe for concurrent use.
type Gate struct {
	*Tracker
	Term uint64

	tail             *Tail
	clock            lease.Clock
	acknowledgements map[uint64]acknowledgement // by Raft ID

	deadlines     []syncDeadline // of the synced entries that are not applied, ascending
	firstDeadline atomic.Int64   // or zero
}

// acknowledgement is how much of the log a member has synced, and how much of that the Raft library was told.
type acknowledgement struct{ index, releasedIndex uint64 }

// syncDeadline is the time at which the entries up to index become overdue.
type syncDeadline struct {
	index uint64
	time  time.Duration
}

// NewGate returns the gate of a new leader.
func NewGate(term uint64, tail *Tail, limits Limits, clock lease.Clock) *Gate {
	return &Gate{Tracker: NewTracker(limits), Term: term, tail: tail, clock: clock, acknowledgements: map[uint64]acknowledgement{}}
}

func (g *Gate) getReleaseLimit(commitIndex uint64) uint64 {
	limit, _ := g.GetCommitLimit(g.tail.ListSets())
	return max(limit, commitIndex)
}

// HandleAcknowledgement records that a member has synced the log up to index, and returns the index that the Raft library
// may be told now.
func (g *Gate) HandleAcknowledgement(memberID, index, commitIndex uint64) (releasedIndex uint64) {
	held, releasedIndex := g.acknowledgements[memberID], min(index, g.getReleaseLimit(commitIndex))
	g.acknowledgements[memberID] = acknowledgement{max(held.index, index), max(held.releasedIndex, releasedIndex)}
	return releasedIndex
}

// ReleaseAcknowledgements calls release for each member of which the Raft library may now be told more.
func (g *Gate) ReleaseAcknowledgements(commitIndex uint64, release func(memberID, index uint64)) (hasReleased bool) {
	limit := g.getReleaseLimit(commitIndex)
	for memberID, held := range g.acknowledgements {
		if index := min(held.index, limit); index > held.releasedIndex {
			g.acknowledgements[memberID], hasReleased = acknowledgement{held.index, index}, true
			release(memberID, index)
		}
	}
	return hasReleased
}

// GetAcknowledgedIndex returns how much of the log a member has synced, whether or not that was released.
func (g *Gate) GetAcknowledgedIndex(memberID uint64) uint64 {
	return g.acknowledgements[memberID].index
}

// HandleSync precedes the leader's notice to its followers that it has synced the log up to index.
func (g *Gate) HandleSync(index uint64) {
	g.deadlines = append(g.deadlines, syncDeadline{index, g.clock() + lease.Duration})
	g.firstDeadline.Store(int64(g.deadlines[0].time))
}

// HandleApply records that the leader has applied the log up to index.
func (g *Gate) HandleApply(index uint64) {
	if g.deadlines = slices.DeleteFunc(g.deadlines, func(deadline syncDeadline) bool { return deadline.index <= index }); len(g.deadlines) == 0 {
		g.firstDeadline.Store(0)
	} else {
		g.firstDeadline.Store(int64(g.deadlines[0].time))
	}
}

// IsOverdue reports whether a Standby may have revealed an entry that the leader has not applied.
func (g *Gate) IsOverdue() bool {
	deadline := time.Duration(g.firstDeadline.Load())
	return deadline != 0 && g.clock() >= deadline
}
