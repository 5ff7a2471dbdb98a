package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// The feed has one row for each commit that swaps a pointer. The newest rows are in memory, with their versions. The database has
// all rows without versions, in chunks, so that a row costs no key of its own (journal/change-feed.md).

const (
	maxFeedTailBytes = 16 << 20
	feedArenaBytes   = 256 << 10
	feedRowOverhead  = 80 // of a feedRow in memory
	// A segment of the tail ends after feedArenaBytes. One slice of all rows would be copied, with commits waiting, whenever it grew.
	maxFeedSegmentRows = feedArenaBytes / (feedRowOverhead + ringpb.SwapSize)
	feedChunkBytes     = 12 << 10
	// feedRowHeaderSize is that of the commit index, commit time, directory count and flag, and identity count.
	feedRowHeaderSize = 8 + 8 + 4 + 4
)

type feedRow struct {
	index            uint64
	unixNano         int64
	directories      []byte // packed
	swaps            []byte // packed; only the identities in a row from the database
	unlinksDirectory bool
	// soleKey, if not zero, is the filter key of the only directory. It saves a scan of the tail the read of directories.
	soleKey uint32
}

// feedTail has every row after afterIndex. Rows are never changed in place, so a reader needs the lock only to copy the struct.
type feedTail struct {
	segments   []feedSegment // complete ones, oldest first
	open       feedSegment   // which has the last row
	afterIndex uint64
	byteCount  int
	// arena has the bytes of the newest rows, so that a commit allocates nothing.
	arena []byte
	// appended, if not nil, is closed by the next entry that adds a row.
	appended chan struct{}
}

type feedSegment struct {
	rows      []feedRow
	byteCount int
}

func (s *feedSegment) getLastIndex() uint64 { return s.rows[len(s.rows)-1].index }

func (t *feedTail) appendRow(row feedRow) {
	if t.open.byteCount >= feedArenaBytes {
		t.segments, t.open = append(t.segments, t.open), feedSegment{rows: make([]feedRow, 0, min(2*len(t.open.rows), maxFeedSegmentRows+1))}
	}
	t.open.rows, t.open.byteCount = append(t.open.rows, row), t.open.byteCount+row.getSize()
	for t.byteCount += row.getSize(); t.byteCount > maxFeedTailBytes && len(t.segments) > 0; t.segments = slices.Clone(t.segments[1:]) {
		t.afterIndex, t.byteCount = t.segments[0].getLastIndex(), t.byteCount-t.segments[0].byteCount
	}
}

func (r *feedRow) getSize() int { return feedRowOverhead + len(r.directories) + len(r.swaps) }

// startFeedLocked runs before the transactions of an entry.
func (s *Store) startFeedLocked() {
	if s.metadata.FeedStart != nil {
		return
	}
	s.metadata.FeedStart, s.metadata.FormatVersion = &ringpb.TimeSample{CommitIndex: s.metadata.CommitIndex, UnixNano: s.metadata.UnixNano}, feedFormatVersion
	// No member has pruned a pointer while the horizon is zero, so all agree that no commit has had a swap.
	if s.getHorizonLocked() == 0 && s.pointers.countRows() == 0 {
		s.metadata.FeedStart.CommitIndex = 0
	}
}

func (s *Store) appendFeedRowLocked(transaction *ringpb.Transaction) {
	if s.metadata.FeedStart == nil || len(transaction.Swaps) == 0 {
		return
	}
	tail, size := &s.feedTail, len(transaction.Directories)+len(transaction.Swaps)
	if cap(tail.arena)-len(tail.arena) < size {
		tail.arena = make([]byte, 0, max(size, feedArenaBytes))
	}
	tail.arena = append(append(tail.arena, transaction.Directories...), transaction.Swaps...)
	data := tail.arena[len(tail.arena)-size:]
	row := feedRow{index: s.metadata.CommitIndex, unixNano: s.metadata.UnixNano, unlinksDirectory: len(transaction.UnlinkedDirectories) > 0,
		directories: data[:len(transaction.Directories)], swaps: data[len(transaction.Directories):]}
	if len(row.directories) == ringpb.IdentitySize {
		row.soleKey = decodeFilterKey(row.directories)
	}
	s.pending.feed = append(s.pending.feed, row)
	tail.appendRow(row)
	if tail.appended != nil {
		close(tail.appended)
		tail.appended = nil
	}
}

// GetFeedSignal returns a channel that is closed once the feed has a row after index.
func (s *Store) GetFeedSignal(index id.CommitIndex) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tail := &s.feedTail
	if uint64(index) < tail.afterIndex || len(tail.open.rows) > 0 && uint64(index) < tail.open.getLastIndex() {
		return closedSignal
	}
	if tail.appended == nil {
		tail.appended = make(chan struct{})
	}
	return tail.appended
}

var closedSignal = func() chan struct{} {
	signal := make(chan struct{})
	close(signal)
	return signal
}()

// encodeFeedKey returns the key of the chunk whose last row has index.
func encodeFeedKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixFeed}, index)
}

func writeFeedRows(batch *pebble.Batch, rows []feedRow) {
	var chunk []byte
	for position, row := range rows {
		directoryField := uint32(len(row.directories)/ringpb.IdentitySize) << 1
		if row.unlinksDirectory {
			directoryField |= 1
		}
		chunk = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(chunk, row.index), uint64(row.unixNano))
		chunk = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(chunk, directoryField), uint32(len(row.swaps)/ringpb.SwapSize))
		chunk = appendSwappedIdentities(append(chunk, row.directories...), row.swaps)
		if len(chunk) >= feedChunkBytes || position == len(rows)-1 {
			_ = batch.Set(encodeFeedKey(row.index), chunk, nil)
			chunk = chunk[:0]
		}
	}
}

func appendSwappedIdentities(identities, swaps []byte) []byte {
	for ; len(swaps) > 0; swaps = swaps[ringpb.SwapSize:] {
		identities = append(identities, swaps[:ringpb.IdentitySize]...)
	}
	return identities
}

// decode reads the first row of chunk, which it aliases, and returns the others.
func (r *feedRow) decode(chunk []byte) (remaining []byte, err error) {
	if len(chunk) >= feedRowHeaderSize {
		directoryField, body := binary.BigEndian.Uint32(chunk[16:]), chunk[feedRowHeaderSize:]
		directoriesEnd := uint64(directoryField>>1) * uint64(ringpb.IdentitySize)
		if end := directoriesEnd + uint64(binary.BigEndian.Uint32(chunk[20:]))*uint64(ringpb.IdentitySize); end <= uint64(len(body)) {
			*r = feedRow{index: binary.BigEndian.Uint64(chunk), unixNano: int64(binary.BigEndian.Uint64(chunk[8:])),
				directories: body[:directoriesEnd], swaps: body[directoriesEnd:end], unlinksDirectory: directoryField&1 != 0}
			return body[end:], nil
		}
	}
	return nil, errkind.Corrupt.Errorf("a chunk of the change feed ends within a row, of which it has %d bytes", len(chunk))
}

// scanStoredFeed visits the rows of the database after afterIndex, until visit returns false. It has those up to untilIndex.
func (s *Store) scanStoredFeed(afterIndex, untilIndex uint64, visit func(*feedRow) bool) error {
	view, err := s.openView(id.CommitIndex(untilIndex))
	if err != nil {
		return err
	}
	iterator := view.iterator
	iterator.SetBounds(encodeFeedKey(afterIndex+1), []byte{prefixFeed + 1})
	var row feedRow
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		for chunk := iterator.Value(); len(chunk) > 0 && err == nil; {
			if chunk, err = row.decode(chunk); err == nil && row.index > afterIndex && !visit(&row) {
				return view.close()
			}
		}
	}
	return errors.Join(err, view.close())
}

// scanFeedTail is scanStoredFeed for rows in memory. It may omit those that filter rejects.
func scanFeedTail(rows []feedRow, afterIndex uint64, filter *FeedFilter, visit func(*feedRow) bool) {
	position, _ := slices.BinarySearchFunc(rows, afterIndex+1, func(row feedRow, index uint64) int { return cmp.Compare(row.index, index) })
	for ; position < len(rows); position++ {
		if row := &rows[position]; (filter == nil || row.soleKey == 0 || filter.hasBit(row.soleKey)) && !visit(row) {
			return
		}
	}
}
