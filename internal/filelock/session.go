package filelock

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// SessionTimeout is how long the ring keeps a session after its last renewal.
const SessionTimeout = 20 * time.Second

const (
	sessionKeyPrefix = "lock-session/"
	renewalInterval  = 4 * time.Second
)

// ErrSessionLost fails a commit or a lock request that depends on the locks of an expired session.
var ErrSessionLost error = errkind.LockLost

// Session is the lease under which a peer holds its locks. Its ring record is created once, and each renewal names
// the previous revision, so an expired session never returns. Other peers remove its locks only after it has expired.
// A transaction that checks the record's revision therefore commits before any takeover, or not at all.
//
// A session also ends after its peer has held no lock for a minute, so it is of use only while one of its locks is held.
type Session struct {
	ring pointer.Ring
	name string

	mu       sync.Mutex
	revision id.CommitIndex // the last one seen
	isLost   bool
	// lastRenewal was requested at renewalTime on the local clock.
	lastRenewal pointer.Commit
	renewalTime time.Time
	// unknownCount counts the changes that ended with an unknown outcome, and fencedCount those that a renewal has followed.
	unknownCount, fencedCount uint64
}

func createSession(ctx context.Context, ring pointer.Ring) (*Session, error) {
	session := &Session{ring: ring, name: rand.Text()}
	if err := session.writeRecord(ctx, 0); err != nil {
		return nil, err
	}
	return session, nil
}

// NewRemoteSession returns the session of another peer, from the result of GetReference there.
func NewRemoteSession(ring pointer.Ring, name string, revision id.CommitIndex) *Session {
	return &Session{ring: ring, name: name, revision: revision, isLost: revision == 0}
}

// GetReference returns the arguments of NewRemoteSession.
func (s *Session) GetReference() (name string, revision id.CommitIndex) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.name, s.revision
}

// IsLost reports whether s is known to have expired, without a network call. A nil session is not lost.
func (s *Session) IsLost() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isLost
}

// MarkLost records that a commit on another peer has failed with ErrSessionLost.
func (s *Session) MarkLost() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isLost = true
}

// Require makes change fail with ErrSessionLost unless s still has its locks at the commit. A nil session requires nothing.
func (s *Session) Require(change *tree.Change) {
	if s != nil {
		change.RequireGuard(s)
	}
}

// GetCheck implements tree.Guard.
func (s *Session) GetCheck() (pointer.RecordWrite, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	check := pointer.RecordWrite{Action: pointer.CheckRecord, Key: sessionKeyPrefix + s.name, ExpectedRevision: s.revision}
	if s.isLost {
		return check, ErrSessionLost
	}
	return check, nil
}

// RefreshCheck implements tree.Guard. It tells a renewal from an expiry, both of which change the revision.
func (s *Session) RefreshCheck(ctx context.Context) error {
	_, previous := s.GetReference()
	records, err := s.ring.ReadRecords(ctx, []string{sessionKeyPrefix + s.name})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The revision of a missing record is zero. A ring that was restored from a backup may have any older one.
	s.isLost = s.isLost || records[0].Revision < previous
	s.revision = max(s.revision, records[0].Revision)
	return nil
}

// RecordUnknownOutcome implements tree.Guard. A renewal then precedes the next change of any lock, so that the transaction
// cannot commit inside another holder's lock. A nil session records nothing.
func (s *Session) RecordUnknownOutcome() {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unknownCount++
	}
}

// hasUnfencedChange reports whether a transaction with an unknown outcome can still pass its check.
func (s *Session) hasUnfencedChange() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unknownCount > s.fencedCount
}

// verifyExists fails with ErrSessionLost if a linearizable read finds that s has expired.
func (s *Session) verifyExists(ctx context.Context) error {
	if err := s.RefreshCheck(ctx); err != nil {
		return err
	}
	_, err := s.GetCheck()
	return err
}

// commitWrites commits writes on the condition that s has not expired.
func (s *Session) commitWrites(ctx context.Context, writes []pointer.RecordWrite) (commit pointer.Commit, err error) {
	err = s.retryAfterRenewal(ctx, func(check pointer.RecordWrite) (err error) {
		commit, err = commitRecords(ctx, s.ring, append(slices.Clip(writes), check)...)
		return err
	})
	return commit, err
}

// renewLease restarts the timeout. No transaction that checked an earlier revision can commit afterwards.
func (s *Session) renewLease(ctx context.Context) error {
	return s.retryAfterRenewal(ctx, func(check pointer.RecordWrite) error { return s.writeRecord(ctx, check.ExpectedRevision) })
}

// retryAfterRenewal repeats commit while the check that it includes fails because of a concurrent renewal.
func (s *Session) retryAfterRenewal(ctx context.Context, commit func(check pointer.RecordWrite) error) error {
	for {
		check, err := s.GetCheck()
		if err != nil {
			return err
		}
		err = commit(check)
		if conflict, isConflict := errors.AsType[*pointer.ConflictError](err); !isConflict || !slices.Contains(conflict.RecordKeys, check.Key) {
			return err
		}
		if err := s.RefreshCheck(ctx); err != nil {
			return err
		}
	}
}

func (s *Session) writeRecord(ctx context.Context, expected id.CommitIndex) error {
	s.mu.Lock()
	startTime, unknownCount := time.Now(), s.unknownCount
	s.mu.Unlock()
	commit, err := commitRecords(ctx, s.ring, pointer.RecordWrite{Key: sessionKeyPrefix + s.name, ExpectedRevision: expected, TimeToLive: SessionTimeout})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revision, s.lastRenewal, s.renewalTime = max(s.revision, commit.Index), commit, startTime
	s.fencedCount = max(s.fencedCount, unknownCount)
	return nil
}

// deleteRecord ends s, which voids all its locks.
func (s *Session) deleteRecord(ctx context.Context) error {
	s.MarkLost()
	_, err := commitRecords(ctx, s.ring, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: sessionKeyPrefix + s.name, ExpectedRevision: pointer.AnyRevision})
	return err
}

// isRenewalOverdue reports whether a lock granted now could expire much sooner than SessionTimeout.
func (s *Session) isRenewalOverdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.renewalTime) > renewalInterval+time.Second
}

// estimateLocalTime converts a time on the ring's clock. It only schedules reads, so an error costs only time.
func (s *Session) estimateLocalTime(commitTime time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.renewalTime.Add(commitTime.Sub(s.lastRenewal.Time))
}

func commitRecords(ctx context.Context, ring pointer.Ring, writes ...pointer.RecordWrite) (pointer.Commit, error) {
	return ring.Commit(ctx, &pointer.Transaction{RecordWrites: writes})
}
