// Package state is the ring's replicated state machine. Current pointers, records and sessions are in memory. A
// Pebble database trails them and also holds pointer history; it has no write-ahead log, because a restart replays the
// Raft log from the database's last flush.
package state

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Config locates a store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger

	// OnFailure is told of a failed flush or compaction, and of damaged data (errkind.Corrupt). It must not block.
	OnFailure func(error)
	// OnOpenWait, if not nil, makes Open wait for space on a full disk, and is told of each failed attempt.
	OnOpenWait func(error)
}

type sessionID = [ringpb.SessionSize]byte

// Store is safe for concurrent use, but only one goroutine may apply entries.
type Store struct {
	config     Config
	database   *pebble.DB
	health     context.Context // of database; see openDatabase
	pacedFS    vfs.FS          // of database
	stopPacing context.CancelFunc

	// viewSemaphore keeps a view from opening during IngestAndExcise, which removes the old rows before it publishes the
	// new ones.
	viewSemaphore chan struct{}

	writeSemaphore chan struct{} // serializes WritePending
	writeErr       error         // repeated by every later WritePending, because the failed batch is lost
	lastRowCount   int           // of the last WritePending, up to maxReservedRows
	writtenIndex   atomic.Uint64 // the last commit index that database reads reflect
	durableIndex   atomic.Uint64 // a log index that is flushed
	membership     atomic.Pointer[ringpb.Membership]

	mutex       sync.RWMutex
	metadata    *ringpb.Metadata
	pointers    pointerTable
	records     recordTable
	sessions    map[sessionID]*ringpb.Session
	generations generationList
	feedTail    feedTail
	pending     pendingWrites
	isClosed    bool
}

// Summary is the scalar state after one entry.
type Summary struct {
	Applied        recovery.Position
	CommitIndex    id.CommitIndex
	CommitUnixNano int64
	UnixNano       int64 // of the last entry, which may be a tick
	Elapsed        time.Duration
	Epoch          id.Epoch
	Retention      time.Duration
	Horizon        id.CommitIndex // the oldest index that is retained without a pin
	HasFeed        bool
}

// GetSummary returns the current scalar state.
func (s *Store) GetSummary() Summary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	metadata := s.metadata
	return Summary{
		Applied:     recovery.Position{Term: metadata.LogTerm, Index: metadata.LogIndex},
		CommitIndex: id.CommitIndex(metadata.CommitIndex), CommitUnixNano: metadata.CommitUnixNano,
		UnixNano: metadata.UnixNano, Elapsed: time.Duration(metadata.ElapsedNanoseconds),
		Epoch: id.Epoch(metadata.Epoch), Retention: time.Duration(metadata.RetentionNanoseconds),
		Horizon: s.getHorizonLocked(), HasFeed: metadata.FeedStart != nil,
	}
}

// GetMembership returns the applied membership without blocking. The caller must not change it.
func (s *Store) GetMembership() *ringpb.Membership { return s.membership.Load() }

// GetInSyncSet returns the applied in-sync set, or nil before the first. The caller must not change it.
func (s *Store) GetInSyncSet() *ringpb.InSyncSet {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.metadata.InSyncSet
}

// CountPointers returns the number of identities in memory, retained deletions included.
func (s *Store) CountPointers() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pointers.countRows()
}

// GetDiskSize returns the size of the database's files in bytes.
func (s *Store) GetDiskSize() uint64 { return s.database.Metrics().DiskSpaceUsage() }

// Read returns the current pointers of identities in packed form, and the index as of which they are current.
func (s *Store) Read(identities []id.Identity) (packed []byte, index id.CommitIndex, err error) {
	packed = make([]byte, 0, len(identities)*ringpb.PointerSize)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return nil, 0, errkind.Unavailable.Errorf("the ring state in %s is closed", s.config.Directory)
	}
	horizon := s.getHorizonLocked()
	for _, identity := range identities {
		packed = ringpb.AppendPointer(packed, hideExpiredDeletion(s.pointers.get(identity), horizon))
	}
	return packed, id.CommitIndex(s.metadata.CommitIndex), nil
}

// hideExpiredDeletion makes answers independent of whether this member has pruned a deletion yet.
func hideExpiredDeletion(value pointer.Pointer, horizon id.CommitIndex) pointer.Pointer {
	if value.Index <= horizon && value.Version.IsZero() {
		return pointer.Pointer{}
	}
	return value
}

// Close releases the store without flushing it. Only Read, GetSummary and GetMembership may run meanwhile or afterwards.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.pointers.release()
	s.mutex.Unlock()
	s.stopPacing()
	return s.database.Close()
}
