// Package blockstore keeps one peer's blocks on its disk.
//
// The store is a log, split into segment files. Each record stores a block, raises a block's epoch stamp, or deletes
// a block. An in-memory index maps hashes to records, and changes only after the record is synced, so every block that
// the store reports is durable. Each sealed segment has an index file that makes a restart fast; a missing or damaged
// one is rebuilt from its segment. Compaction rewrites segments that are mostly garbage, and a scrub re-reads all
// blocks. docs/formats/blockstore.md describes the files.
package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

// MaxBlockSize limits the size of one block in bytes.
const MaxBlockSize = 4 << 20

// Block is a block to store. The caller has verified Hash.
type Block struct {
	Hash  id.Hash
	Data  []byte
	Epoch id.Epoch

	// UseReserve admits the block to the last sixteenth of the capacity, which is kept for the metadata of
	// operations that release space, such as removing a file.
	UseReserve bool
}

// Entry describes a stored block.
type Entry struct {
	Hash  id.Hash
	Size  uint32
	Epoch id.Epoch // the newest epoch in which the block was stored or confirmed
}

// Config configures a Store. Zero sizes and durations select the defaults.
type Config struct {
	FS        vfs.FS // nil: the operating system's
	Directory string

	// Capacity limits the bytes of all segment files. The default is half of the file system. Whatever its value,
	// the store refuses blocks that would leave the file system with less than 5% or 10 GiB free, whichever is less.
	Capacity int64

	// ScrubInterval is the pause between two scrub passes. The default is 6 hours.
	ScrubInterval time.Duration
	// ScrubBytesPerSecond limits the scrub's read rate. The default of 2 MiB/s covers 200 GB in 27 hours.
	ScrubBytesPerSecond int64

	// DiskKey, which may be nil, encrypts the data of blocks. StartEncryption must follow when it is set after Open.
	DiskKey *encryption.DiskKey

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Store is a durable set of blocks. It is safe for concurrent use.
//
// Lock order: appendLock, syncLock, mu, the index's shard locks. No mutex is held during disk I/O.
type Store struct {
	config   Config
	metrics  *metrics
	index    index
	fileLock io.Closer

	// appendLock serializes the planning and writing of records, and guards writer.
	appendLock semaphore
	writer     writerState
	// syncLock is held by the one caller that syncs a commit on behalf of all of its writers.
	syncLock semaphore
	// quarantineLock is held from the deletion of a corrupt block until its quarantine file is written. It precedes appendLock.
	quarantineLock semaphore

	mu struct {
		sync.RWMutex
		segments    map[uint32]*segment
		active      *segment            // nil until the next write; assigned only with appendLock held too
		openCommit  *commit             // collects the records that no sync covers yet
		pending     map[id.Hash]*commit // the blocks that have a written record which is not yet applied
		observer    func(entry Entry, isAdded bool)
		subscribers []goroutine.Signal
		blockCount  int64
		liveBytes   int64
		diskBytes   int64
		diskReading diskReading
		quarantined map[id.Hash]Entry // at most maxQuarantinedCount
		unreadable  map[id.Hash]bool  // true if the copy is lost

		isQuarantineListDirty bool // quarantined differs from its file

		lastErasedSegment uint32 // the newest when EraseDeleted last returned
	}

	diskFailure         atomic.Pointer[error]
	writeError          atomic.Pointer[error] // the last one since the last probe
	removedSegmentCount atomic.Int64

	maintenanceSignal, scrubSignal, probeSignal goroutine.Signal

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

var errClosed = errkind.Unavailable.Errorf("the block store is closed")

// Open opens the store in config.Directory, and creates it if necessary.
func Open(config Config) (*Store, error) {
	if config.Capacity < 0 || config.ScrubInterval < 0 || config.ScrubBytesPerSecond < 0 {
		return nil, errkind.Invalid.Errorf("block store capacity %d, scrub interval %v and scrub rate %d must not be negative",
			config.Capacity, config.ScrubInterval, config.ScrubBytesPerSecond)
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ScrubInterval = cmp.Or(config.ScrubInterval, 6*time.Hour)
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, 2<<20)
	if err := atomicfile.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create block store directory %s: %w", config.Directory, err)
	}
	fileLock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, "lock"))
	if err != nil {
		return nil, fmt.Errorf("lock block store %s, which another process may be using: %w", config.Directory, err)
	}
	s := &Store{
		config:            config,
		fileLock:          fileLock,
		appendLock:        make(semaphore, 1),
		syncLock:          make(semaphore, 1),
		quarantineLock:    make(semaphore, 1),
		maintenanceSignal: goroutine.NewSignal(),
		scrubSignal:       goroutine.NewSignal(),
		probeSignal:       goroutine.NewSignal(),
	}
	s.mu.segments = map[uint32]*segment{}
	s.mu.pending = map[id.Hash]*commit{}
	s.mu.unreadable = map[id.Hash]bool{}
	s.config.Capacity = cmp.Or(config.Capacity, s.readDisk().totalBytes/2)
	if err := s.recoverSegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open block store %s: %w", config.Directory, err), s.closeFiles())
	}
	s.loadQuarantineList()
	s.metrics = newMetrics(s)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.maintenanceSignal.Notify()
	s.background.Go(s.runMaintenance)
	s.background.Go(s.runScrub)
	s.background.Go(s.runProbes)
	return s, nil
}

// Close stops the background work and closes the files. Later calls fail with errkind.Unavailable.
func (s *Store) Close() error {
	s.stop()
	s.background.Wait()
	if err := s.saveQuarantineList(context.Background()); err != nil {
		s.config.Logger.Warn("cannot save the list of quarantined blocks", "error", err)
	}
	s.appendLock <- struct{}{}
	defer s.appendLock.release()
	if s.writer.isClosed {
		return nil
	}
	s.writer.isClosed = true
	s.sealActiveSegment()
	if err := s.writeIndexFiles(); err != nil {
		s.config.Logger.Warn("the next start will scan the segments that have no index file", "error", err)
	}
	return s.closeFiles()
}

func (s *Store) closeFiles() error {
	s.mu.Lock()
	segments := s.mu.segments
	s.mu.segments = nil
	s.mu.Unlock()
	for _, segment := range segments {
		segment.release()
	}
	return s.fileLock.Close()
}

// Stat returns the entry of a stored block.
func (s *Store) Stat(hash id.Hash) (Entry, bool) {
	entry, isStored := s.index.get(hash)
	return entry.Entry, isStored
}

// Scan visits the blocks from first to last inclusive in hash order, until visit returns false. It holds no lock
// while visit runs, and may miss or include blocks that are added or removed meanwhile.
func (s *Store) Scan(first, last id.Hash, visit func(Entry) bool) error {
	if s.lifetime.Err() != nil {
		return errClosed
	}
	for entry := range s.index.iterateRange(first, last) {
		if !visit(entry.Entry) {
			break
		}
	}
	return nil
}

// All iterates over every block, as Scan does. A closed store yields nothing.
func (s *Store) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) { _ = s.Scan(id.Hash{}, lastHash, yield) }
}

// SetObserver calls observer for each stored block, and from then on after each block appears or disappears, in order
// and before the call that made the change returns. It must not block, and may call only Stat and Scan on the store.
func (s *Store) SetObserver(observer func(entry Entry, isAdded bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.observer = observer
	for entry := range s.index.iterateRange(id.Hash{}, lastHash) {
		observer(entry.Entry, true)
	}
}

// Subscribe returns a signal that is notified now, and after each change of the blocks.
func (s *Store) Subscribe() goroutine.Signal {
	signal := goroutine.NewSignal()
	signal.Notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.subscribers = append(s.mu.subscribers, signal)
	return signal
}

// semaphore is a lock that may be held during I/O: waiting for it honors a context and works on a fake clock.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }
