package namespace

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// The locks on an identity are one ring record. Each lock names the session record of its peer, and is void once
// that record has expired. A peer that loses its locks in this way still cannot overwrite anything, because its
// next save names an outdated version. See docs/formats/records.md.
const (
	lockKeyPrefix          = "lock/"
	lockSessionKeyPrefix   = "lock-session/"
	lockFormatVersion      = 1
	lockSessionTimeToLive  = 20 * time.Second
	lockSessionRenewal     = 4 * time.Second
	maxLocksPerFile        = 512
	lockSerializationSlots = 64
)

// lockClient is this peer's side of the lock protocol.
type lockClient struct {
	session string
	// slots serialize this peer's updates to one identity, so that they take effect in the order of the calls.
	slots [lockSerializationSlots]chan struct{}

	mu sync.Mutex
	// held has this session's locks as of its last update of each record.
	held map[id.Identity][]*namespacepb.Lock
	// pendingUnlocks failed to commit, and are repeated with the next update or renewal.
	pendingUnlocks map[id.Identity][]Lock
	isRenewing     bool
}

func (c *lockClient) initialize() {
	c.session = rand.Text()
	c.held = make(map[id.Identity][]*namespacepb.Lock)
	c.pendingUnlocks = make(map[id.Identity][]Lock)
	for index := range c.slots {
		c.slots[index] = make(chan struct{}, 1)
	}
}

// HoldsLock reports whether owner holds any lock on identity, without a network call.
func (n *Namespace) HoldsLock(identity id.Identity, owner uint64) bool {
	n.locks.mu.Lock()
	defer n.locks.mu.Unlock()
	return slices.ContainsFunc(n.locks.held[identity], func(held *namespacepb.Lock) bool { return held.Owner == owner })
}

// TestLock returns a lock that excludes request, or a lock of type Unlock if there is none. The PID of a lock on
// another workstation is zero.
func (n *Namespace) TestLock(ctx context.Context, identity id.Identity, request Lock) (Lock, error) {
	table, _, err := n.readLockTable(ctx, identity)
	if err != nil {
		return Lock{}, err
	}
	held, err := n.findLiveConflict(ctx, table, request)
	if held == nil {
		return Lock{}, err
	}
	conflict := Lock{Type: LockShared, Start: held.Start, End: held.End}
	if held.IsExclusive {
		conflict.Type = LockExclusive
	}
	if held.Session == n.locks.session {
		conflict.PID = held.Pid
	}
	return conflict, nil
}

// SetLock takes or releases a lock, or fails with errkind.WouldBlock.
func (n *Namespace) SetLock(ctx context.Context, identity id.Identity, request Lock) error {
	err := n.updateLocks(ctx, identity, &request)
	isUnlockOwed := err != nil && request.Type == Unlock
	if errkind.Of(err) == errkind.OutcomeUnknown && !n.HoldsLock(identity, request.Owner) {
		isUnlockOwed = true
	}
	n.locks.mu.Lock()
	defer n.locks.mu.Unlock()
	if isUnlockOwed {
		request.Type = Unlock
		n.locks.pendingUnlocks[identity] = append(n.locks.pendingUnlocks[identity], request)
	}
	if !n.locks.isRenewing && len(n.locks.held)+len(n.locks.pendingUnlocks) > 0 {
		n.locks.isRenewing = true
		n.background.Go(n.renewLockSession)
	}
	return err
}

// updateLocks commits the pending unlocks of identity and then request, which may be nil.
func (n *Namespace) updateLocks(ctx context.Context, identity id.Identity, request *Lock) error {
	client := &n.locks
	slot := client.slots[identity.InodeNumber()%lockSerializationSlots]
	select {
	case slot <- struct{}{}:
		defer func() { <-slot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	client.mu.Lock()
	unlocks := client.pendingUnlocks[identity]
	client.mu.Unlock()

	for attempt := 0; ; attempt++ {
		table, err := n.tryUpdateLocks(ctx, identity, unlocks, request)
		if _, isConflict := errors.AsType[*pointer.ConflictError](err); isConflict {
			if err = tree.WaitBeforeRetry(ctx, attempt); err == nil {
				continue
			}
		}
		if err == nil {
			client.recordUpdate(identity, table, len(unlocks))
		}
		return err
	}
}

func (n *Namespace) tryUpdateLocks(ctx context.Context, identity id.Identity, unlocks []Lock, request *Lock) (*namespacepb.LockTable, error) {
	table, revision, err := n.readLockTable(ctx, identity)
	if err != nil {
		return nil, err
	}
	for _, unlock := range unlocks {
		applyLock(table, n.locks.session, unlock)
	}
	if request != nil {
		conflict, err := n.findLiveConflict(ctx, table, *request)
		if err != nil {
			return nil, err
		}
		if conflict != nil {
			return nil, errkind.WouldBlock
		}
		if applyLock(table, n.locks.session, *request); request.Type != Unlock && len(table.Locks) > maxLocksPerFile {
			if err := n.removeExpiredLocks(ctx, table, table.Locks); err != nil {
				return nil, err
			}
			if len(table.Locks) > maxLocksPerFile {
				return nil, errkind.NoSpace.Errorf("the file has %d locks, which is the limit", maxLocksPerFile)
			}
		}
	}
	write := pointer.RecordWrite{Key: lockKeyPrefix + identity.String(), ExpectedRevision: revision}
	if len(table.Locks) == 0 {
		if revision == 0 {
			return table, nil
		}
		write.Action = pointer.DeleteRecord
	} else if write.Value, err = table.MarshalVT(); err != nil {
		return nil, err
	}
	return table, n.commitRecords(ctx, write, n.locks.newSessionWrite())
}

func (c *lockClient) newSessionWrite() pointer.RecordWrite {
	return pointer.RecordWrite{Key: lockSessionKeyPrefix + c.session, ExpectedRevision: pointer.AnyRevision, TimeToLive: lockSessionTimeToLive}
}

func (c *lockClient) recordUpdate(identity id.Identity, table *namespacepb.LockTable, committedUnlockCount int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pendingUnlocks[identity] = c.pendingUnlocks[identity][committedUnlockCount:]; len(c.pendingUnlocks[identity]) == 0 {
		delete(c.pendingUnlocks, identity)
	}
	c.held[identity] = slices.DeleteFunc(table.Locks, func(held *namespacepb.Lock) bool { return held.Session != c.session })
	if len(c.held[identity]) == 0 {
		delete(c.held, identity)
	}
}

func (n *Namespace) readLockTable(ctx context.Context, identity id.Identity) (*namespacepb.LockTable, id.CommitIndex, error) {
	records, err := n.Tree.Ring.ReadRecords(ctx, []string{lockKeyPrefix + identity.String()})
	if err != nil {
		return nil, 0, err
	}
	var table namespacepb.LockTable
	if err := table.UnmarshalVT(records[0].Value); err != nil {
		return nil, 0, errkind.Corrupt.Errorf("decode the locks of identity %s: %w", identity, err)
	}
	if records[0].Revision == 0 {
		table.FormatVersion = lockFormatVersion
	}
	return &table, records[0].Revision, records[0].CheckFormatVersion(int(table.FormatVersion), lockFormatVersion)
}

// findLiveConflict is findConflict, after it has removed from table the conflicting locks of expired sessions.
func (n *Namespace) findLiveConflict(ctx context.Context, table *namespacepb.LockTable, request Lock) (*namespacepb.Lock, error) {
	for {
		conflict := findConflict(table, n.locks.session, request)
		if conflict == nil || conflict.Session == n.locks.session {
			return conflict, nil
		}
		if err := n.removeExpiredLocks(ctx, table, []*namespacepb.Lock{conflict}); err != nil {
			return nil, err
		}
		if slices.Contains(table.Locks, conflict) {
			return conflict, nil
		}
	}
}

// removeExpiredLocks checks the sessions of candidates, and removes from table all locks of other peers' expired ones.
func (n *Namespace) removeExpiredLocks(ctx context.Context, table *namespacepb.LockTable, candidates []*namespacepb.Lock) error {
	keys := make([]string, len(candidates))
	for index, held := range candidates {
		keys[index] = lockSessionKeyPrefix + held.Session
	}
	records, err := n.Tree.Ring.ReadRecords(ctx, keys)
	isExpired := map[string]bool{}
	for index, record := range records {
		isExpired[candidates[index].Session] = record.Revision == 0
	}
	table.Locks = slices.DeleteFunc(table.Locks, func(held *namespacepb.Lock) bool {
		return isExpired[held.Session] && held.Session != n.locks.session
	})
	return err
}

// renewLockSession keeps the session alive, and repeats failed unlocks, until this peer holds no lock.
func (n *Namespace) renewLockSession() {
	client := &n.locks
	for goroutine.Sleep(n.lifetime, lockSessionRenewal) {
		client.mu.Lock()
		client.isRenewing = len(client.held)+len(client.pendingUnlocks) > 0
		isRenewing, identities := client.isRenewing, slices.Collect(maps.Keys(client.pendingUnlocks))
		client.mu.Unlock()
		if !isRenewing {
			return
		}
		ctx, cancel := context.WithTimeout(n.lifetime, lockSessionRenewal)
		err := n.commitRecords(ctx, client.newSessionWrite())
		for _, identity := range identities {
			err = errors.Join(err, n.updateLocks(ctx, identity, nil))
		}
		cancel()
		if err != nil && n.lifetime.Err() == nil {
			n.Logger.Warn("renewing the lock session failed", "error", err)
		}
	}
}
