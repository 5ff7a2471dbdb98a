// Package fragmentstore keeps one peer's fragments on its disk.
//
// A peer of a large cluster stores 16 million fragments, so the index is on disk too: each segment of the log ends with
// its entries in hash order, and memory keeps a quarter of a byte for each, plus one bit that marks it as deleted.
// Fragments can be computed again, so the store syncs in the background, and drops whatever it finds damaged.
// docs/formats/archive.md describes the files.
package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

// The weights with which readers and writers acquire Store.lock.
const (
	shared    = 1
	exclusive = 16
)

// indexReaderCount goroutines read the indexes at start.
const indexReaderCount = 4

// Config configures a Store.
type Config struct {
	FS         vfs.FS
	Directory  string
	BucketBits int
	// Capacity is the peer's capacity in bytes. It only scales the segments.
	Capacity int64
	// DiskKey, which may be nil, encrypts the fragments. StartEncryption must follow when it is set after Open.
	DiskKey *encryption.DiskKey
	Logger  *slog.Logger
}

// Set names the fragments of a bucket's blocks that have one width and index.
type Set struct {
	Bucket       uint32
	Width, Index uint8
}

// summary describes the content of a Set that is not empty.
type summary struct {
	set    Set
	count  int
	digest uint64 // the sum of fragment.GetDigestTerm
}

// Store is a collection of fragments. It is safe for concurrent use.
type Store struct {
	removedSegmentCount atomic.Uint64

	config Config

	// lock is a readers-writer lock that may be held during I/O. It guards the segments.
	lock              *semaphore.Weighted
	segments          []*segment // by number
	active            *segment   // the last of segments, or nil until the next write
	lastSegmentNumber uint32
	lastErasedSegment uint32 // the newest when Erase last returned

	mu        sync.Mutex           // guards summaries, whose changes also need lock
	summaries map[uint32][]summary // by bucket

	diskBytes, lossCount atomic.Int64

	changeSignal, scrubSignal goroutine.Signal
	lifetime                  context.Context
	stop                      context.CancelFunc
	background                sync.WaitGroup
}

// Open opens the store in config.Directory, and creates it if necessary.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		config: config, lock: semaphore.NewWeighted(exclusive), summaries: map[uint32][]summary{},
		changeSignal: goroutine.NewSignal(), scrubSignal: goroutine.NewSignal(),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	if err := s.recoverSegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open fragment store %s: %w", config.Directory, err), s.Close())
	}
	if len(s.segments) > 0 {
		s.changeSignal.Notify()
	}
	s.background.Go(s.runMaintenance)
	s.background.Go(s.runScrub)
	return s, nil
}

func (s *Store) recoverSegments() error {
	if err := atomicfile.CreateDirectory(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		baseName, _, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(baseName, 10, 32)
		if err != nil {
			continue
		}
		// A deletion file that has outlived its segment must not apply to a later one.
		s.lastSegmentNumber = max(s.lastSegmentNumber, uint32(number))
		recovered := &segment{number: uint32(number)}
		if recovered.cipher, err = s.config.DiskKey.OpenCipher(name); err != nil {
			return err
		}
		if name == recovered.getFileName(segmentSuffix) {
			if err := s.recoverSegment(recovered); err != nil {
				s.config.Logger.Warn("ignoring an unreadable fragment segment", "file", name, "error", err)
			}
		}
	}
	s.rebuildSummaries()
	return nil
}

func (s *Store) recoverSegment(recovered *segment) (err error) {
	if recovered.file, err = s.config.FS.OpenReadWrite(s.getPath(recovered, segmentSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	info, err := recovered.file.Stat()
	if err != nil {
		return errors.Join(err, recovered.file.Close())
	}
	if !recovered.loadIndex(info.Size()) {
		if err := recovered.scanFragments(info.Size()); err != nil {
			return errors.Join(err, recovered.file.Close())
		}
		s.sealSegment(recovered)
	}
	deletions, _ := atomicfile.ReadFile(s.config.FS, s.getPath(recovered, deletionSuffix)) // most segments have none
	recovered.deleted = decodeDeletions(deletions)
	s.segments = append(s.segments, recovered)
	return nil
}

// Close stops the background work and closes the files. Later calls fail with errkind.Unavailable.
func (s *Store) Close() (err error) {
	s.stop()
	s.background.Wait()
	_ = s.lock.Acquire(context.Background(), exclusive) // fails only for an ended context
	defer s.lock.Release(exclusive)
	if s.active != nil {
		s.sealSegment(s.active)
	}
	for _, open := range s.segments {
		err = errors.Join(err, open.file.Close())
	}
	s.segments = nil
	return err
}

func (s *Store) getPath(owner *segment, suffix string) string {
	return s.config.FS.PathJoin(s.config.Directory, owner.getFileName(suffix))
}

// runLocked calls run with s.lock held at the given weight.
func (s *Store) runLocked(weight int64, run func() error) error {
	if s.lock.Acquire(s.lifetime, weight) != nil {
		return errkind.Unavailable.Errorf("the fragment store is closed")
	}
	defer s.lock.Release(weight)
	if weight == exclusive {
		defer s.updateDiskBytes()
	}
	return run()
}

func (s *Store) updateDiskBytes() {
	var total int64
	for _, counted := range s.segments {
		total += counted.getDiskBytes()
	}
	s.diskBytes.Store(total)
}

// GetDiskBytes returns the size of the segments, with their deleted fragments.
func (s *Store) GetDiskBytes() int64 { return s.diskBytes.Load() }

// GetLossCount returns a number that grows whenever the store drops fragments that no caller removed.
func (s *Store) GetLossCount() int64 { return s.lossCount.Load() }

// ListSets returns the sets that are not empty.
func (s *Store) ListSets() (sets []Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, summaries := range s.summaries {
		for _, listed := range summaries {
			sets = append(sets, listed.set)
		}
	}
	return sets
}

// GetPrefixMask has a bit set for each hash prefix of prefixBits bits, at most 5, of which the store has a fragment.
func (s *Store) GetPrefixMask(prefixBits int) (mask uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for bucket := range s.summaries {
		mask |= 1 << (bucket >> (s.config.BucketBits - prefixBits))
	}
	return mask
}

// GetDigests returns the digest of each set of bucket that is not empty.
func (s *Store) GetDigests(bucket uint32) map[Set]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	digests := map[Set]uint64{}
	for _, listed := range s.summaries[bucket] {
		digests[listed.set] = listed.digest
	}
	return digests
}

// GetSet returns the set to which a fragment belongs.
func (s *Store) GetSet(h fragment.Header) Set {
	return Set{Bucket: uint32(getPrefix(h.Hash) >> (64 - s.config.BucketBits)), Width: h.Width, Index: h.Index}
}

// accountEntries adds entries to the counters, or subtracts them if sign is -1.
func (s *Store) accountEntries(owner *segment, sign int, entries ...entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(entries) > 0 {
		set := s.GetSet(entries[0].Header)
		summaries := s.summaries[set.Bucket]
		index := slices.IndexFunc(summaries, func(other summary) bool { return other.set == set })
		if index < 0 {
			index, summaries = len(summaries), append(summaries, summary{set: set})
		}
		for ; len(entries) > 0 && s.GetSet(entries[0].Header) == set; entries = entries[1:] {
			owner.liveBytes += int64(sign) * entries[0].getDiskBytes()
			summaries[index].digest += uint64(sign) * fragment.GetDigestTerm(entries[0].Hash, entries[0].Epoch)
			summaries[index].count += sign
		}
		if summaries[index].count == 0 {
			summaries = slices.Delete(summaries, index, index+1)
		}
		if s.summaries[set.Bucket] = summaries; len(summaries) == 0 {
			delete(s.summaries, set.Bucket)
		}
	}
}

// rebuildSummaries reads every index, and drops the segments whose index is unreadable.
func (s *Store) rebuildSummaries() {
	s.mu.Lock()
	clear(s.summaries)
	s.mu.Unlock()
	var readers errgroup.Group
	readers.SetLimit(indexReaderCount)
	segments, errs := slices.Clone(s.segments), make([]error, len(s.segments))
	for index, counted := range segments {
		readers.Go(func() error {
			entries, err := counted.listEntries()
			counted.liveBytes, errs[index] = 0, err
			s.accountEntries(counted, 1, entries...)
			return nil
		})
	}
	_ = readers.Wait() // the errors are in errs
	for index, err := range errs {
		if err != nil {
			s.config.Logger.Error("dropping a fragment segment", "error", err)
			s.lossCount.Add(1)
			s.removeSegment(segments[index])
		}
	}
	s.updateDiskBytes()
}

// location names a stored fragment.
type location struct {
	segment *segment
	entry
}

// isLive reports whether l has been neither deleted nor moved. The caller holds s.lock.
func (s *Store) isLive(l location) bool {
	return l.segment.file != nil && !l.segment.isDeleted(l.entry)
}

// findLocations returns the fragments whose hash prefixes are from first to last inclusive, in the order of the log.
// The caller holds s.lock. An unreadable segment is skipped.
func (s *Store) findLocations(first, last uint64, isSelected func(fragment.Header) bool) (found []location) {
	for _, searched := range s.segments {
		err := searched.visitEntries(first, last, func(e entry) {
			if isSelected(e.Header) {
				found = append(found, location{searched, e})
			}
		})
		if err != nil {
			s.reportIndexError(searched, err)
		}
	}
	return found
}

// isDamage reports whether err, from a read of source, justifies dropping fragments. An I/O error does so only once
// the segment has had them for readErrorTimeout, because it may pass, and the fragments may be all that is left of a block.
func (s *Store) isDamage(source *segment, err error) bool {
	if !errors.Is(err, errReadFailed) {
		return true
	}
	s.scrubSignal.Notify()
	now := time.Now()
	first := cmp.Or(source.readErrorTime.Load(), &now)
	source.readErrorTime.CompareAndSwap(nil, first)
	return now.Sub(*first) >= readErrorTimeout
}

// reportIndexError has the maintenance loop drop a segment whose index is damaged.
func (s *Store) reportIndexError(source *segment, err error) {
	if s.isDamage(source, err) {
		source.isSuspect.Store(true)
		s.changeSignal.Notify()
	}
}

func (s *Store) findSet(set Set) []location {
	first := uint64(set.Bucket) << (64 - s.config.BucketBits)
	return s.findLocations(first, first|^uint64(0)>>s.config.BucketBits, func(h fragment.Header) bool { return s.GetSet(h) == set })
}

func (s *Store) findBlock(hash id.Hash) []location {
	return s.findLocations(getPrefix(hash), getPrefix(hash), func(h fragment.Header) bool { return h.Hash == hash })
}

// Find returns the headers that a set has for the given blocks, and the set's digest.
func (s *Store) Find(set Set, hashes []id.Hash) (headers []fragment.Header, digest uint64, err error) {
	err = s.runLocked(shared, func() error {
		for _, hash := range hashes {
			for _, l := range s.findBlock(hash) {
				if s.GetSet(l.Header) == set {
					headers = append(headers, l.Header)
				}
			}
		}
		digest = s.GetDigests(set.Bucket)[set]
		return nil
	})
	return headers, digest, err
}

// List returns the headers of a set, and their digest. It deletes the duplicates that a crash during compaction leaves.
func (s *Store) List(set Set) (headers []fragment.Header, digest uint64, err error) {
	var duplicates []location
	err = s.runLocked(shared, func() error {
		isListed := map[fragment.Header]bool{}
		for _, l := range s.findSet(set) {
			if isListed[l.Header] {
				duplicates = append(duplicates, l)
			} else {
				isListed[l.Header], headers = true, append(headers, l.Header)
				digest += fragment.GetDigestTerm(l.Hash, l.Epoch)
			}
		}
		return nil
	})
	if len(duplicates) > 0 {
		err = s.runLocked(exclusive, func() error { return s.deleteLocations(duplicates) })
	}
	return headers, digest, err
}

// Get returns the intact fragments of a block, and drops the corrupt ones.
func (s *Store) Get(hash id.Hash) (fragments []fragment.Fragment, err error) {
	var corrupt []location
	err = s.runLocked(shared, func() error {
		fragments, corrupt, _ = s.readLocations(s.findBlock(hash), false)
		return nil
	})
	if s.dropCorrupt(corrupt); len(corrupt) > 0 {
		s.scrubSignal.Notify() // a disk rarely damages just one fragment
	}
	return fragments, err
}

// readLocations reads those of locations that are live; with isDirect, from the disk and not the page cache.
// unreadableCount of them are in neither list. The caller holds s.lock.
func (s *Store) readLocations(locations []location, isDirect bool) (fragments []fragment.Fragment, corrupt []location, unreadableCount int) {
	for _, l := range locations {
		if !s.isLive(l) {
			continue
		}
		var reader io.ReaderAt = l.segment.file
		if isDirect {
			reader = atomicfile.NewDirectReader(l.segment.file)
		}
		f, err := l.segment.readFragment(reader, l.entry)
		if err != nil {
			f, err = l.segment.readFragment(atomicfile.NewDirectReader(l.segment.file), l.entry) // a transient error must not drop an intact fragment
		}
		switch {
		case err != nil && !s.isDamage(l.segment, err):
			s.config.Logger.Warn("cannot read a fragment", "segment", l.segment.getName(), "offset", l.offset, "error", err)
			unreadableCount++
		case err != nil:
			s.config.Logger.Error("dropping a corrupt fragment", "segment", l.segment.getName(), "offset", l.offset, "error", err)
			corrupt = append(corrupt, l)
		default:
			fragments = append(fragments, f)
		}
	}
	return fragments, corrupt, unreadableCount
}

func (s *Store) dropCorrupt(corrupt []location) {
	if len(corrupt) > 0 {
		_ = s.runLocked(exclusive, func() error { return s.deleteLocations(corrupt) }) // one that reappears fails its checksum again
		s.lossCount.Add(int64(len(corrupt)))
	}
}
