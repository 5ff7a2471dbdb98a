package lease

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// The roster is the replicated list of the peers whose leases may be unexpired. A peer is on it before its first
// renewal, and stays until after its last has expired. A new leader can therefore reclaim all leases in one round
// trip, rather than wait for their expiry.

// rosterIdleTimeout is short because a dead peer on the roster delays a new leader by MaxWait.
const rosterIdleTimeout = 2 * time.Second

type roster struct {
	entries map[uint64]*rosterEntry // by token
	// changes are not yet being replicated. They follow the first takenCount, of which appliedCount are applied.
	changes                  []*ringpb.RosterChange
	takenCount, appliedCount int
	isReplicating            bool
}

type rosterEntry struct {
	// requiredCount is the number of roster changes after which the entry is replicated.
	requiredCount int
	expiry        time.Time
}

// reclaimLeases ends the leases of earlier terms, and then closes t.reclaimed. Each was requested before this
// leader's election, so it expires within MaxWait.
func (t *Table) reclaimLeases() {
	defer close(t.reclaimed)
	expiry := time.Now().Add(MaxWait)
	var calls errgroup.Group
	for token, address := range t.config.Roster {
		calls.Go(func() error {
			return t.sendRevocations(address, &ringpb.Revocations{Token: token, Term: t.config.Term})
		})
	}
	if calls.Wait() != nil {
		_ = t.wait(nil, expiry) // It fails only once the table is closed.
	}
}

func (t *Table) sendRevocations(address string, revocations *ringpb.Revocations) error {
	ctx, cancel := context.WithTimeout(t.lifetime, MaxWait)
	defer cancel()
	return t.config.Transport.Call(ctx, address, ringpb.MethodRevoke, revocations, &ringpb.Empty{})
}

// renewLocked extends the lease of holder, unless the holder must first be added to the roster.
func (t *Table) renewLocked(holder *session) (isRenewed bool) {
	entry := t.roster.entries[holder.token]
	if entry == nil {
		entry = &rosterEntry{requiredCount: t.changeRosterLocked(holder.token, holder.address)}
		t.roster.entries[holder.token] = entry
		go t.dialHolder(holder.token, holder.address)
	}
	entry.expiry = time.Now().Add(MaxWait)
	if isRenewed = entry.requiredCount <= t.roster.appliedCount; isRenewed {
		holder.expiry = entry.expiry
	}
	return isRenewed
}

// dialHolder sends an empty revocation, so that the first real one does not delay a commit by a handshake.
func (t *Table) dialHolder(token uint64, address string) {
	_ = t.sendRevocations(address, &ringpb.Revocations{Token: token}) // That revocation dials again.
}

func (t *Table) pruneRosterLocked() {
	for token, entry := range t.roster.entries {
		if time.Since(entry.expiry) > rosterIdleTimeout {
			delete(t.roster.entries, token)
			t.changeRosterLocked(token, "")
		}
	}
}

// changeRosterLocked queues a change, and returns the number of changes so far.
func (t *Table) changeRosterLocked(token uint64, address string) int {
	t.roster.changes = append(t.roster.changes, &ringpb.RosterChange{Token: token, Address: address})
	if !t.roster.isReplicating {
		t.roster.isReplicating = true
		go t.replicateRoster()
	}
	return t.roster.takenCount + len(t.roster.changes)
}

func (t *Table) replicateRoster() {
	t.mutex.Lock()
	for len(t.roster.changes) > 0 {
		changes := t.roster.changes
		t.roster.changes, t.roster.takenCount = nil, t.roster.takenCount+len(changes)
		t.mutex.Unlock()
		for t.config.ReplicateRoster(t, changes) != nil {
			if t.wait(nil, time.Now().Add(Duration)) != nil {
				return
			}
		}
		t.mutex.Lock()
		t.roster.appliedCount = t.roster.takenCount
	}
	t.roster.isReplicating = false
	t.mutex.Unlock()
}
