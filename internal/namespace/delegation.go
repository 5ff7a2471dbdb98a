package namespace

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// An exclusive create must have one winner when its open returns. A peer that makes many in a row records a delegation
// in the directory's version, as part of a commit that it makes anyway. While that version is current, which its read
// lease proves, it reserves unused names without a message. Everyone else recalls the delegation before relying on a name
// being unused (recall.go). See journal/deferred-creates.md.

const (
	// burstInterval is the longest time between two exclusive creates in a directory for the second to ask for a delegation.
	burstInterval = 250 * time.Millisecond
	// delegationIdleTimeout is how long a delegation is kept without a reservation.
	delegationIdleTimeout = time.Second
	// recallCooldown is how long after a recall neither of the two peers asks for a delegation of that directory.
	recallCooldown = 10 * time.Second
	// maxReservationAge is when a reserved name is committed although its file is still open. It is well below
	// revocationGracePeriod.
	maxReservationAge = time.Second
	maxDelegations    = 1024
)

// delegationTable has the delegations that this peer holds or has asked for.
type delegationTable struct {
	mu            sync.Mutex
	held          map[id.Identity]*heldDelegation
	lastBurstTime time.Time
	recalls       map[uint64]*recall // by token
}

type heldDelegation struct {
	token        uint64
	idleTimer    *time.Timer
	reservations []*Reservation
	// isReturning ends new reservations.
	isReturning bool
}

// Reservation is an unused name that no other peer takes until it is committed or ended.
type Reservation struct {
	table      *delegationTable
	delegation *heldDelegation
	commit     func(context.Context) error
	ageTimer   *time.Timer
}

func newDirectoryTimes() *otter.Cache[id.Identity, time.Time] {
	return otter.Must(&otter.Options[id.Identity, time.Time]{MaximumSize: maxTrackedDirectories})
}

// recordExclusiveCreate reports whether the create of a file continues a burst in directory.
func (n *Namespace) recordExclusiveCreate(directory id.Identity) bool {
	previous, _ := n.createTimes.GetIfPresent(directory)
	n.createTimes.Set(directory, time.Now())
	n.delegations.mu.Lock()
	defer n.delegations.mu.Unlock()
	if time.Since(previous) >= burstInterval {
		return false
	}
	n.delegations.lastBurstTime = time.Now()
	return true
}

// isInBurst reports whether a new directory is likely to receive exclusive creates.
func (t *delegationTable) isInBurst() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.lastBurstTime) < burstInterval
}

// requestDelegation returns a delegation for a transaction to record in directory, or nil.
func (n *Namespace) requestDelegation(directory id.Identity) *version.Delegation {
	if recallTime, _ := n.recallTimes.GetIfPresent(directory); time.Since(recallTime) < recallCooldown {
		return nil
	}
	t := &n.delegations
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.held[directory]
	if held == nil && len(t.held) < maxDelegations {
		held = &heldDelegation{token: rand.Uint64()}
		held.idleTimer = time.AfterFunc(delegationIdleTimeout, func() { n.startRecall(directory, n.newDelegation(held)) })
		t.held[directory] = held
	}
	if held == nil || held.isReturning {
		return nil
	}
	return new(n.newDelegation(held))
}

func (n *Namespace) newDelegation(held *heldDelegation) version.Delegation {
	return version.Delegation{Address: n.Transport.Address(), Token: held.token}
}

// ReserveName returns a reservation of an unused name, with the current version of its directory. It returns nil if the
// name is in use or this peer has no delegation. The caller is the mount, and holds the kernel's lock on the directory.
// commit runs when the name is needed, and must end the reservation unless it fails.
func (n *Namespace) ReserveName(ctx context.Context, entry Entry, commit func(context.Context) error) (*Reservation, tree.Node) {
	t := &n.delegations
	t.mu.Lock()
	held := t.held[entry.Directory]
	if held == nil || held.isReturning {
		t.mu.Unlock()
		return nil, tree.Node{}
	}
	// It is listed before the read, so that a recall either waits for it or has ended before that read.
	reservation := &Reservation{table: t, delegation: held, commit: commit}
	reservation.ageTimer = time.AfterFunc(maxReservationAge, func() { n.commitOldReservation(reservation) })
	held.reservations = append(held.reservations, reservation)
	t.mu.Unlock()

	var directory tree.Node
	var isReserved bool
	err := n.Tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		directory, err = snapshot.Load(ctx, entry.Directory)
		if isReserved = directory.Exists() && directory.Root.Delegation.Equal(new(n.newDelegation(held))); isReserved {
			_, isUsed, err := n.Tree.Versions.LookupEntry(ctx, directory.Root.Content, entry.Name)
			isReserved = !isUsed
			return err
		}
		return err
	})
	if err != nil || !isReserved {
		reservation.End()
		return nil, tree.Node{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastBurstTime = time.Now()
	held.idleTimer.Reset(delegationIdleTimeout)
	return reservation, directory
}

// commitOldReservation is repeated through an outage.
func (n *Namespace) commitOldReservation(reservation *Reservation) {
	ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
	defer cancel()
	err := reservation.commit(ctx)
	reservation.table.mu.Lock()
	defer reservation.table.mu.Unlock()
	if err != nil && n.lifetime.Err() == nil && slices.Contains(reservation.delegation.reservations, reservation) {
		reservation.ageTimer.Reset(outageRetryInterval)
	}
}

// End releases the name, which has been committed or never will be. r may be nil.
func (r *Reservation) End() {
	if r == nil {
		return
	}
	r.table.mu.Lock()
	defer r.table.mu.Unlock()
	r.ageTimer.Stop()
	r.delegation.reservations = slices.DeleteFunc(r.delegation.reservations, func(other *Reservation) bool { return other == r })
}

// beginReturn ends new reservations under the delegation of directory with token, and returns the existing ones.
func (t *delegationTable) beginReturn(directory id.Identity, token uint64) (reservations []*Reservation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := t.held[directory]; held != nil && held.token == token {
		held.isReturning = true
		reservations = slices.Clone(held.reservations)
	}
	return reservations
}

// finishReturn forgets the delegation of directory with token, or repeats its return later if that has failed.
func (t *delegationTable) finishReturn(directory id.Identity, token uint64, hasFailed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch held := t.held[directory]; {
	case held == nil || held.token != token:
	case hasFailed:
		held.idleTimer.Reset(delegationIdleTimeout)
	default:
		held.idleTimer.Stop()
		delete(t.held, directory)
	}
}

// isOwnDelegation reports whether this peer holds delegation, which may be nil, or held it before a restart.
func (n *Namespace) isOwnDelegation(delegation *version.Delegation) bool {
	return delegation != nil && delegation.Address == n.Transport.Address()
}

// draftDelegation gives this peer the delegation of directory, unless it has been asked to return that.
func (c *Change) draftDelegation(directory tree.Node) {
	if current := directory.Root.Delegation; current == nil || (c.namespace.isOwnDelegation(current) && !current.IsRevoked) {
		if delegation := c.namespace.requestDelegation(directory.Identity); delegation != nil {
			c.drafts.SetDelegation(directory, delegation)
		}
	}
}

// checkUnusedNames fails with a *delegatedError if names that directory lacks may be reserved.
func (c *Change) checkUnusedNames(directory tree.Node) error {
	delegation := directory.Root.Delegation
	if delegation == nil || (c.credentials.IsMount && c.namespace.isOwnDelegation(delegation)) {
		return nil
	}
	return &delegatedError{directory.Identity, *delegation}
}

// returnUnusedDelegation removes this peer's delegation from next, the draft of a directory, unless it has reservations.
// Archivers set the attributes of a directory after its last file, so that needs no commit of its own.
func (c *Change) returnUnusedDelegation(next *version.Root) {
	t := &c.namespace.delegations
	if !c.credentials.IsMount || !c.namespace.isOwnDelegation(next.Delegation) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := t.held[next.Identity]; held == nil || len(held.reservations) == 0 {
		next.Delegation = nil // The kernel's lock on the directory excludes a new reservation.
	}
}
