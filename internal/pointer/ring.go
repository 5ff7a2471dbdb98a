// Package pointer defines what peers ask of the consensus ring: identity-to-version pointers, their history, and a
// small amount of coordination state.
package pointer

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// RestoreIndexGap is the least number of commit indexes that the first restore or recovery of a ring skips.
const RestoreIndexGap = 10_000_000_000

// Pointer is the version of an identity, with the commit that installed it. Version is zero if the identity was
// deleted or never existed; Index is then the deleting commit, or zero once that is past retention.
type Pointer struct {
	Version  id.Version
	Index    id.CommitIndex
	UnixNano int64 // commit time
}

// Retained is a page of the versions that garbage collection must keep.
type Retained struct {
	Versions []id.Version
	// PinnedCount of Versions, the first ones, are the PinnedVersions of records. A member of an earlier release reports zero.
	PinnedCount int
	// RestoredHistory has those of Versions that were replaced before the last restore of the ring, and are at no pinned index.
	// The former ring may have expired and collected them after its backup. A member of an earlier release reports none.
	RestoredHistory []id.Version
	Next            []byte // the cursor of the next page; nil after the last one
}

// Ring is a peer's view of the consensus ring. It is safe for concurrent use.
//
// Calls wait through a failover until ctx ends. A call that needs a majority fails with errkind.Unavailable: within
// seconds of the start of an outage if current reads continue, and otherwise once that has lasted for the peer's timeout.
// CheckMajority and the reads of records instead follow the OutagePolicy of ctx.
type Ring interface {
	Feed

	// Read returns the current pointers of identities, all as of the returned index. It is linearizable: it
	// reflects every commit that was acknowledged before the call. identities may be empty. It needs a majority, or a
	// member that the witnesses confirm to have every commit.
	Read(ctx context.Context, identities []id.Identity) ([]Pointer, id.CommitIndex, error)

	// CheckMajority fails unless the ring has a leader that a majority follows.
	CheckMajority(ctx context.Context) error
	// KnowsLeader reports, without a network call, whether a leader has answered since the last outage began.
	KnowsLeader() bool
	// CheckWritable is CheckMajority unless KnowsLeader.
	CheckWritable(ctx context.Context) error

	// ReadAt returns the pointers as of index. It needs one member that has applied index, and no majority.
	// It fails with errkind.Expired if index is not retained, and with errkind.NotFound if index is in the future.
	// An index that only scope records retain is expired for the other identities, and if identities is empty.
	ReadAt(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]Pointer, error)

	// ReadHistory returns up to limit retained pointers of identity that were committed at or before index,
	// newest first and deletions included. It needs no majority.
	ReadHistory(ctx context.Context, identity id.Identity, index id.CommitIndex, limit int) ([]Pointer, error)

	// ResolveTime returns the last index committed at or before timestamp. The answer never changes, and needs no
	// majority. It fails with errkind.Expired before the retention period and errkind.Invalid for the future.
	ResolveTime(ctx context.Context, timestamp time.Time) (id.CommitIndex, error)

	// GetLastKnown returns the newest commit that a reachable member has applied, and needs no majority. It fails
	// with errkind.Unavailable rather than return an index older than one that this client has observed. That error
	// wraps a LaggingError if a member has answered.
	GetLastKnown(ctx context.Context) (Commit, error)

	// ObserveCommit records a commit index that another peer has reported, for GetLastKnown.
	ObserveCommit(index id.CommitIndex)

	// GetObservedIndex returns the newest commit index that this client has observed, without a network call.
	GetObservedIndex() id.CommitIndex

	// GetClock returns the commit clock of the newest reachable member. It advances by periodic ticks, also
	// while nothing is committed, and stops without a majority.
	GetClock(ctx context.Context) (time.Time, error)
	// AdvanceClock returns the time of a tick that follows the call. It needs a majority.
	AdvanceClock(ctx context.Context) (time.Time, error)

	// Commit applies transaction at most once, whatever retries it takes. Every error except
	// errkind.OutcomeUnknown means that the transaction is not applied and never will be.
	Commit(ctx context.Context, transaction *Transaction) (Commit, error)

	// NewRequestID allocates the ID of an Operation. The ring remembers its settlement until release is called.
	NewRequestID() (requestID RequestID, release func())

	// ClaimDirectory returns the address of the directory's owner, which can be this peer, or "" if the leader names none.
	ClaimDirectory(ctx context.Context, claim DirectoryClaim) (address string, err error)
	// GetOwner returns the owner of directory that the leader has reported within OwnerTimeout, or "". Reads and commits
	// bring such reports. It makes no network call.
	GetOwner(directory id.Identity) (address string)

	// ReadRecords returns the records with the given keys, linearizably. A missing record has Revision zero.
	ReadRecords(ctx context.Context, keys []string) ([]Record, error)

	// ListRecords returns the records whose keys start with prefix, in key order. With lastKnown it is answered
	// by the newest reachable member and needs no majority; otherwise it is linearizable.
	ListRecords(ctx context.Context, prefix string, lastKnown bool) ([]Record, error)

	// GetEpoch returns the newest epoch that this client has observed, without a network call.
	GetEpoch() id.Epoch
	// GetRingID returns a number that a restore or recovery changes, or zero before the ring's first answer. It makes
	// no network call.
	GetRingID() uint64
	// GetRestoredIndex returns the commit index at which the last restore or recovery started this ring, or zero. It
	// exceeds every index of a lost commit. It makes no network call.
	GetRestoredIndex() id.CommitIndex

	// AdvanceEpoch moves the ring from epoch expected to the next, or fails with errkind.Stale.
	AdvanceEpoch(ctx context.Context, expected id.Epoch) (Commit, error)

	// ScanRetained pages through partition number partition of partitionCount, starting with a nil cursor. The
	// partitions together list every version that was current, in retained history or pinned at index and is still
	// retained, and may list later ones. It needs no majority.
	ScanRetained(ctx context.Context, index id.CommitIndex, partition, partitionCount int, cursor []byte) (Retained, error)
	// ScanIdentities pages likewise through the identities of those versions. It may repeat some.
	ScanIdentities(ctx context.Context, index id.CommitIndex, cursor []byte) (identities []id.Identity, next []byte, err error)
}

// LaggingError reports the newest commit index of the reachable members, which is older than one that was observed.
type LaggingError struct{ Index id.CommitIndex }

func (e *LaggingError) Error() string {
	return fmt.Sprintf("the older tree at @%d is readable", e.Index)
}
