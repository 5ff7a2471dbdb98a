package pointer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/receipt"
)

// MaxTransactionSize limits the swaps, conditions and record writes of one transaction, taken together.
const MaxTransactionSize = 200_000

// Transaction is an atomic change to the ring's state: all of its parts apply, or none.
type Transaction struct {
	Swaps        []Swap
	Conditions   []Condition
	RecordWrites []RecordWrite

	// Operations are recorded if the transaction commits. If one is recorded already, the transaction fails with
	// a *DuplicateError, so an operation that several peers attempt takes effect at most once.
	Operations []Operation

	// Epoch is the oldest stamp among the blocks that were stored for this transaction. A transaction that installs
	// a version or pins one fails with ErrEpochExpired if Epoch is older than the ring's epoch minus one.
	Epoch id.Epoch

	// SourceIndex, if not zero, states that the new versions share blocks with versions that were current at that
	// index. The transaction fails with errkind.Expired unless the index is still retained, wholly or for all of SourceIdentities.
	SourceIndex id.CommitIndex
	// SourceIdentities are the files whose content the new versions reuse. The transaction fails with errkind.Expired if
	// one of them has been purged.
	SourceIdentities []id.Identity

	// UnlinkedDirectories are those that lose their name, by a move or removal, or get another owner. The transaction
	// waits until no workstation's kernel has that name cached.
	UnlinkedDirectories []id.Identity

	// Directories has each swapped directory, and each that has a name of a swapped file, once. It is empty if they are not all
	// known. The change feed filters by them.
	Directories []id.Identity

	// EntryChanges, at most one for each of Swaps and in their order, keep the leases on other parts of their directories.
	EntryChanges []EntryChange

	// UnsyncedBlocks, if not nil, are still being stored. The transaction is proposed only once they are synced.
	UnsyncedBlocks *UnsyncedBlocks

	// Group, if not nil, has waited for the leader's interval between requests already.
	Group *Group
}

// Group is transactions whose blocks were sent together, and which therefore reach Ring.Commit at about the same time.
type Group struct {
	// RemainingCount is the number of those that have not yet.
	RemainingCount atomic.Int32
}

// UnsyncedBlocks are blocks whose holders send receipts to the ring leader.
type UnsyncedBlocks struct {
	Ticket receipt.Ticket
	// Copies are together enough for every block.
	Copies receipt.Copies
	// Wait returns once this peer knows that every block is synced, at whichever holders.
	Wait func(context.Context) error
}

// Swap replaces an identity's pointer. A zero Expected means that the identity has no version; a zero New deletes it.
type Swap struct {
	Identity      id.Identity
	Expected, New id.Version
}

// Condition requires that an identity has the expected version, and leaves it unchanged.
type Condition struct {
	Identity id.Identity
	Expected id.Version
}

// RequestID names one operation for as long as its origin may retry it.
type RequestID struct {
	Session  [16]byte // random for each run of a peer
	Sequence uint64
}

// Operation is a request that a transaction settles, with the outcome that a duplicate attempt is told.
type Operation struct {
	ID      RequestID
	Outcome errkind.Kind // errkind.None, or the refusal that the transaction confirms
}

// Record is a small piece of coordination state: a snapshot, pin, lock, setting or enrollment.
type Record struct {
	Key      string
	Value    []byte
	Revision id.CommitIndex // the commit that last wrote the record; zero if there is no record
	Time     time.Time      // the time of that commit

	// PinnedIndex, if not zero, retains the whole tree as of that index while the record exists, except as in ScopeKeyPrefix.
	PinnedIndex id.CommitIndex
	// PinnedVersions are retained while the record exists.
	PinnedVersions []id.Version
}

// CheckFormatVersion fails with errkind.Unsupported unless actual, the format version of r's value, is supported.
func (r Record) CheckFormatVersion(actual, supported int) error {
	if actual != supported {
		return errkind.Unsupported.Errorf("ring record %q has format version %d, and this release reads only version %d", r.Key, actual, supported)
	}
	return nil
}

// RetentionHoldKey is the key of the record that suspends pruning. While the record exists, ScanRetained lists every
// version that was in the history of a retained or pinned index at any time since its creation. PinnedVersions are not
// held.
const RetentionHoldKey = "gc/lease"

// The record of the snapshot that retains the tree of the newest ring backup. One with another value is a user's, from a
// release that did not reserve the name.
const (
	BackupSnapshotKey   = "snapshot/ring-backup"
	BackupSnapshotValue = `{"format_version":1,"uid":0,"author":"pumalo ring backup"}`
)

// PinKeyPrefix starts the keys of the records that pin open files and mounted trees.
const PinKeyPrefix = "pin/"

// RecordAction selects what a RecordWrite does after its revision matched.
type RecordAction uint8

// The record actions.
const (
	PutRecord RecordAction = iota
	DeleteRecord
	CheckRecord // a read-only condition
)

// AnyRevision as RecordWrite.ExpectedRevision makes the write unconditional.
const AnyRevision = ^id.CommitIndex(0)

// RecordWrite changes or checks one record. Pinning an index that is not retained fails with errkind.Expired.
type RecordWrite struct {
	Action           RecordAction
	Key              string
	ExpectedRevision id.CommitIndex // zero: the record must not exist
	Value            []byte
	TimeToLive       time.Duration // in commit time; zero: no expiry
	PinnedIndex      id.CommitIndex
	PinnedVersions   []id.Version
}

// Commit is the position of a committed transaction.
type Commit struct {
	Index id.CommitIndex
	Time  time.Time
}

// ErrEpochExpired refuses a transaction whose blocks must be confirmed in a newer epoch first.
var ErrEpochExpired = errkind.Unavailable.Errorf("the transaction's blocks were confirmed in an expired garbage collection epoch")

// ConflictError refuses a transaction whose expectations do not hold. Its kind is errkind.Stale.
type ConflictError struct {
	// Pointers has the pointer of each mismatched identity at the time of the refusal.
	Pointers map[id.Identity]Pointer
	// RecordKeys lists the records whose revision did not match.
	RecordKeys []string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("transaction conflicts on %d pointers and %d records", len(e.Pointers), len(e.RecordKeys))
}

func (e *ConflictError) Unwrap() error { return errkind.Stale }

// Settlement is the recorded result of an Operation.
type Settlement struct {
	Commit  Commit
	Outcome errkind.Kind
}

// DuplicateError refuses a transaction because some of its operations are settled already. It takes precedence over
// a ConflictError. An operation that its origin has released is reported with outcome errkind.Canceled.
type DuplicateError struct {
	Settlements map[RequestID]Settlement
}

func (e *DuplicateError) Error() string {
	return fmt.Sprintf("%d operations of the transaction are settled already", len(e.Settlements))
}
