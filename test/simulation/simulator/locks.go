package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

// guaranteedLockDuration is how long a lock outlasts its request even if its peer never renews it.
const guaranteedLockDuration = 15 * time.Second

// lockHistory is what the holders of the one exclusive lock were told.
type lockHistory struct {
	guaranteedTime time.Time // until which the current holder keeps its lock
	// commitRanges has the first and last commit that was acknowledged under each owner's lock.
	commitRanges map[uint64][2]id.CommitIndex
}

// holdLock takes an exclusive lock, checks that no other client has it, creates files under it, and releases it.
// Faults seldom outlast the session timeout between two commits, so some holders have their session expire early.
func (w *workload) holdLock(ctx context.Context, p *peer) error {
	lock := filelock.Lock{Owner: uint64(w.advanceTime()), IsFlock: true, Type: filelock.Exclusive, End: math.MaxInt64}
	guaranteedTime := time.Now().Add(guaranteedLockDuration)
	acquireLock := p.Locks.TryLock
	if drawBoolean(0.5) {
		acquireLock = p.Locks.WaitForLock
	}
	session, err := acquireLock(ctx, w.fixtures["log"], lock)
	if errkind.Of(err) == errkind.WouldBlock {
		return nil
	} else if err != nil {
		return err
	}
	trace.counts["locks"]++
	if time.Now().Before(guaranteedTime) {
		if time.Now().Before(w.locks.guaranteedTime) {
			reportViolationf("%s took an exclusive lock that another client holds", p.name)
		}
		w.locks.guaranteedTime = guaranteedTime
	}
	firstErr := w.createUnderLock(p, lock.Owner, session)
	time.Sleep(drawDuration(time.Millisecond, time.Second))
	if w.locks.guaranteedTime.Equal(guaranteedTime) {
		w.locks.guaranteedTime = time.Time{}
	}
	if drawBoolean(0.3) {
		p.expireSession(session)
		time.Sleep(drawDuration(100*time.Millisecond, 3*time.Second))
	}
	lastErr := w.createUnderLock(p, lock.Owner, session)
	return errors.Join(firstErr, lastErr, p.Locks.Unlock(ctx, w.fixtures["log"], lock))
}

// expireSession deletes the record of session, as the ring does at its timeout. The peer is not told.
func (p *peer) expireSession(session *filelock.Session) {
	name, _ := session.GetReference()
	write := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: "lock-session/" + name, ExpectedRevision: pointer.AnyRevision}
	for {
		if _, err := p.ring.Commit(context.Background(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}}); err == nil {
			return
		}
		time.Sleep(time.Second)
	}
}

// createUnderLock changes the contended directory, and checks that the commits of two holders never interleave.
func (w *workload) createUnderLock(p *peer, owner uint64, session *filelock.Session) error {
	ctx, cancel := context.WithTimeout(context.Background(), namespace.DefaultTimeout)
	defer cancel()
	lockedCredentials := *credentials
	lockedCredentials.LockSession = session
	err := w.addElement(w.entries, func(content contentID) error {
		entry := namespace.Entry{Directory: w.fixtures["entries"], Name: fmt.Sprint(content)}
		node, err := p.Create(ctx, &lockedCredentials, entry, namespace.NewNode{Kind: version.KindFile})
		if err == nil {
			w.locks.recordCommit(owner, node.Pointer.Index)
		}
		return err
	})
	if errkind.Of(err) == errkind.LockLost {
		trace.counts["fenced commits"]++
		return nil
	}
	return err
}

func (h *lockHistory) recordCommit(owner uint64, index id.CommitIndex) {
	if h.commitRanges == nil {
		h.commitRanges = make(map[uint64][2]id.CommitIndex)
	}
	own := [2]id.CommitIndex{cmp.Or(h.commitRanges[owner][0], index), index}
	h.commitRanges[owner] = own
	for otherOwner, other := range h.commitRanges {
		if otherOwner != owner && own[0] <= other[1] && other[0] <= own[1] {
			reportViolationf("P2: the commits %v and %v, under two exclusive locks, interleave", own, other)
		}
	}
}
