package state

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/pacedfs"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	databaseFormat = pebble.FormatValueSeparation
	tableBlockSize = 16 << 10

	// tableFileSize is small because a sync of the Raft log can wait while the disk discards a removed file.
	tableFileSize = 8 << 20

	// writtenBytesPerSecond limits flushes, and separately compactions. It allows about 800,000 swaps a second.
	writtenBytesPerSecond = 64 << 20
)

type databaseLogger struct{ logger *slog.Logger }

func (databaseLogger) Infof(string, ...any) {}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("ring database error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble also calls it when it cannot write its manifest, which after an error of the disk is not a bug.
func (l databaseLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		err, _ := argument.(error)
		if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
			l.logger.Error("ring member exits because it cannot write its state: free space or repair its disk, and start it again", "error", errno, "detail", fmt.Sprintf(format, arguments...))
			os.Exit(1)
		}
	}
	panic("ring database: " + fmt.Sprintf(format, arguments...))
}

// openDatabase also returns a context that the first failure of a flush, a compaction or a checksum cancels.
func openDatabase(config Config, mustExist bool) (database *pebble.DB, health context.Context, err error) {
	logger := databaseLogger{config.Logger}
	health, recordFailure := context.WithCancelCause(context.Background())
	reportFailure := func(err error) {
		if config.OnFailure != nil {
			config.OnFailure(err)
		}
		recordFailure(err)
	}
	options := &pebble.Options{
		FS: config.FS, Logger: logger, ErrorIfNotExists: mustExist,
		FormatMajorVersion:          databaseFormat,
		DisableWAL:                  true,
		CacheSize:                   384 << 20, // memtables are charged to the cache
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       20, // ten flushes at a time, which writes fewer bytes (journal/ring-state.md)
		L0StopWritesThreshold:       256,
		LBaseMaxBytes:               1 << 50, // no middle levels, which would only copy a generation again
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					reportFailure(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				reportFailure(errkind.Corrupt.Errorf("%s: %w", info.Path, info.Details))
			},
		},
	}
	options.Levels[0].BlockSize = tableBlockSize
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = tableFileSize
	}
	options.Experimental.SpanPolicyFunc = findTableBoundary
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }                               // that would need the write-ahead log
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // rows are mostly hashes
	database, err = pebble.Open(config.Directory, options)
	return database, health, err
}

// flushDatabase fails once health has ended, because Pebble repeats a failed flush without limit.
func flushDatabase(ctx, health context.Context, database *pebble.DB) error {
	flushed, err := database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-health.Done():
		return context.Cause(health)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Create writes the state that every initial member starts from, as if it had applied entry 1 of term 1.
func Create(config Config, membership *ringpb.Membership, retention time.Duration) error {
	database, health, err := openDatabase(config, false)
	if err != nil {
		return err
	}
	metadata := &ringpb.Metadata{
		FormatVersion: formatVersion, LogIndex: 1, LogTerm: 1, RetentionNanoseconds: int64(retention),
		Membership: membership, Samples: []*ringpb.TimeSample{{}},
	}
	return errors.Join(database.Set([]byte{prefixMetadata}, encodeMessage(metadata), pebble.NoSync), flushDatabase(context.Background(), health, database), database.Close())
}

// Open loads the store that Create or Store.WriteCheckpoint wrote.
func Open(config Config) (*Store, error) {
	pacingContext, stopPacing := context.WithCancel(context.Background())
	pacedConfig, manifests := config, &manifestFS{FS: config.FS, config: config}
	pacedConfig.FS = pacedfs.New(pacingContext, manifests, writtenBytesPerSecond)
	database, health, err := openDatabase(pacedConfig, true)
	if err != nil {
		stopPacing()
		return nil, fmt.Errorf("open the database in %s: %w", config.Directory, markDamage(err))
	}
	s := &Store{
		config: config, database: database, health: health, pacedFS: pacedConfig.FS, stopPacing: stopPacing,
		viewSemaphore: make(chan struct{}, 1), writeSemaphore: make(chan struct{}, 1),
		metadata: &ringpb.Metadata{}, records: newRecordTable(), sessions: map[sessionID]*ringpb.Session{}, pending: newPendingWrites(),
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load the database in %s: %w", config.Directory, markDamage(err)), s.Close())
	}
	manifests.isOpen.Store(true)
	s.writtenIndex.Store(s.metadata.CommitIndex)
	s.durableIndex.Store(s.metadata.LogIndex)
	s.membership.Store(s.metadata.Membership)
	return s, nil
}

func (s *Store) load() error {
	if err := s.scanPrefix(prefixMetadata, func(_, value []byte) error { return s.metadata.UnmarshalVT(value) }); err != nil {
		return err
	}
	if s.metadata.FormatVersion > feedFormatVersion {
		return errkind.Unsupported.Errorf("format version is %d, expected %d", s.metadata.FormatVersion, feedFormatVersion)
	}
	if len(s.metadata.Samples) == 0 || s.metadata.Membership == nil {
		return errkind.Corrupt.Errorf("the metadata row is missing or incomplete")
	}
	s.metadata.FormatVersion, s.feedTail.afterIndex = max(s.metadata.FormatVersion, formatVersion), s.metadata.CommitIndex
	if err := s.generations.load(s.database, s.metadata); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { return s.scanPrefix(prefixRecord, s.loadRecord) })
	group.Go(func() error { return s.scanPrefix(prefixSession, s.loadSession) })
	for shard := range s.pointers {
		group.Go(func() error { return s.loadPointers(uint32(shard)) })
	}
	return group.Wait()
}

func (s *Store) scanPrefix(prefix byte, visit func(key, value []byte) error) error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		err = visit(iterator.Key()[1:], iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (s *Store) loadRecord(_, value []byte) error {
	record := &ringpb.Record{}
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	s.records.put(record)
	return nil
}

func (s *Store) loadSession(key, value []byte) error {
	if len(key) != ringpb.SessionSize {
		return errkind.Corrupt.Errorf("session key %x has %d bytes", key, len(key))
	}
	session := &ringpb.Session{}
	s.sessions[sessionID(key)] = session
	return session.UnmarshalVT(value)
}

// loadPointers fills one shard with the newest history row of each identity.
func (s *Store) loadPointers(shard uint32) error {
	view, err := s.openView(0)
	if err != nil {
		return err
	}
	for view.generations = range slices.Chunk(view.generations, 1) { // oldest first, which needs no merge
		err = errors.Join(err, view.scanRange(getPartitionRange(shard, shardCount), func(row historyRow, replacingIndex id.CommitIndex) bool {
			if replacingIndex == notReplaced {
				s.pointers.put(row)
			}
			return true
		}))
	}
	return errors.Join(err, view.close())
}
