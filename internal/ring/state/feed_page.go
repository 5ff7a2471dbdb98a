package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// A page ends with the commit that reaches one of these.
const (
	maxFeedPageSwaps          = 4096
	maxFeedPageIdentities     = 65536 // without versions
	maxFeedPageScannedCommits = 1 << 20
)

// FeedFilter is pointer.FeedQuery.Filter in a form that rejects most directories by one bit. Nil matches every row.
type FeedFilter struct {
	bits      [1 << 10]uint64
	keys      []uint32
	addedKeys map[uint32]bool
}

// NewFeedFilter retains keys, which are ascending.
func NewFeedFilter(keys []uint32) *FeedFilter {
	if len(keys) == 0 {
		return nil
	}
	filter := &FeedFilter{keys: keys, addedKeys: map[uint32]bool{}}
	for _, key := range keys {
		filter.setBit(key)
	}
	return filter
}

func (f *FeedFilter) setBit(key uint32) { f.bits[key>>22] |= 1 << (key & 63) }

func (f *FeedFilter) hasBit(key uint32) bool { return f.bits[key>>22]&(1<<(key&63)) != 0 }

// decodeFilterKey is pointer.GetFeedFilterKey for the first of the packed directories.
func decodeFilterKey(directories []byte) uint32 {
	return binary.BigEndian.Uint32(directories[ringpb.IdentitySize-4:])
}

// matchRow also adds the directories of a row that matches.
func (f *FeedFilter) matchRow(row *feedRow) bool {
	isMatch := f == nil || len(row.directories) == 0
	for rest := row.directories; len(rest) > 0 && !isMatch; rest = rest[ringpb.IdentitySize:] {
		if key := decodeFilterKey(rest); f.hasBit(key) {
			_, isMatch = slices.BinarySearch(f.keys, key)
			isMatch = isMatch || f.addedKeys[key]
		}
	}
	for rest := row.directories; len(rest) > 0 && isMatch && f != nil; rest = rest[ringpb.IdentitySize:] {
		key := decodeFilterKey(rest)
		f.setBit(key)
		f.addedKeys[key] = true
	}
	return isMatch
}

func (s *Store) getOldestFeedCursorLocked() uint64 {
	return max(s.metadata.FeedStart.GetCommitIndex(), s.metadata.Membership.GetRestoredIndex(), uint64(s.getHorizonLocked()))
}

func (s *Store) checkFeedCursorLocked(afterIndex uint64) error {
	start, restoredIndex, horizon := s.metadata.FeedStart, s.metadata.Membership.GetRestoredIndex(), uint64(s.getHorizonLocked())
	switch {
	case start == nil:
		return pointer.ErrNoFeed
	case afterIndex < restoredIndex:
		return errkind.Expired.Errorf("@%d precedes a restore or recovery of the ring, which may have lost later commits: the change feed continues from @%d",
			afterIndex, s.getOldestFeedCursorLocked())
	case afterIndex < horizon:
		return errkind.Expired.Errorf("@%d is past the retention period of %s: the change feed has the commits after @%d",
			afterIndex, time.Duration(s.metadata.RetentionNanoseconds), s.getOldestFeedCursorLocked())
	case afterIndex < start.CommitIndex:
		return errkind.Expired.Errorf("@%d precedes the start of the change feed at %s: it has the commits after @%d", afterIndex, formatTime(start.UnixNano), start.CommitIndex)
	}
	return nil
}

// ReadFeed returns the rows after query.AfterIndex that match filter, without a header. The store must have applied that index.
func (s *Store) ReadFeed(query *ringpb.FeedQuery, filter *FeedFilter) (*ringpb.FeedPage, error) {
	s.mutex.RLock()
	tail, isInTail := s.feedTail, query.AfterIndex >= s.feedTail.afterIndex
	page, err := &ringpb.FeedPage{LastIndex: s.metadata.CommitIndex, OldestIndex: s.getOldestFeedCursorLocked()}, s.checkFeedCursorLocked(query.AfterIndex)
	s.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	if query.UntilIndex != 0 {
		page.LastIndex = max(min(page.LastIndex, query.UntilIndex), query.AfterIndex)
	}
	swapSize, remainingSwaps, remainingCommits := ringpb.IdentitySize, maxFeedPageSwaps, maxFeedPageScannedCommits
	if isInTail {
		swapSize = ringpb.SwapSize
	}
	if query.OmitsVersions {
		remainingSwaps = maxFeedPageIdentities
	}
	visit := func(row *feedRow) bool {
		if row.index > page.LastIndex {
			return false
		}
		if filter.matchRow(row) {
			page.Rows = append(page.Rows, &ringpb.FeedRow{CommitIndex: row.index, UnixNano: row.unixNano, UnlinksDirectory: row.unlinksDirectory,
				Swaps: bytes.Clone(row.swaps), Directories: bytes.Clone(row.directories)})
			remainingSwaps -= len(row.swaps) / swapSize
		}
		if remainingCommits--; remainingSwaps <= 0 || remainingCommits == 0 {
			page.LastIndex = row.index
		}
		return true
	}
	if isInTail {
		for index := 0; index < len(tail.segments) && tail.segments[index].rows[0].index <= page.LastIndex; index++ {
			if tail.segments[index].getLastIndex() > query.AfterIndex {
				scanFeedTail(tail.segments[index].rows, query.AfterIndex, filter, visit)
			}
		}
		scanFeedTail(tail.open.rows, query.AfterIndex, filter, visit)
	} else if err := s.scanStoredFeed(query.AfterIndex, page.LastIndex, visit); err != nil {
		return nil, err
	}
	if isInTail && len(page.Rows) == 0 {
		return page, nil
	}
	switch {
	case isInTail && query.OmitsVersions:
		for _, row := range page.Rows {
			row.Swaps = appendSwappedIdentities(row.Swaps[:0], row.Swaps)
		}
	case !isInTail && !query.OmitsVersions:
		err = s.addFeedVersions(page)
	}

	// A cursor that is valid after the reads had no rows pruned during them.
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if cursorErr := s.checkFeedCursorLocked(query.AfterIndex); cursorErr != nil {
		return nil, cursorErr
	}
	if err == nil && !query.OmitsVersions {
		s.hidePurgedVersionsLocked(page.Rows)
	}
	return page, err
}

// addFeedVersions replaces the identities of each row by its swaps, from the history.
func (s *Store) addFeedVersions(page *ringpb.FeedPage) error {
	view, err := s.openView(id.CommitIndex(page.LastIndex))
	if err != nil {
		return err
	}
	for _, row := range page.Rows {
		index, identities := id.CommitIndex(row.CommitIndex), row.Swaps
		row.Swaps = make([]byte, 0, len(identities)/ringpb.IdentitySize*ringpb.SwapSize)
		for ; len(identities) > 0 && err == nil; identities = identities[ringpb.IdentitySize:] {
			swap := pointer.Swap{Identity: id.Identity(identities)}
			err = view.followLinks(rowKey{swap.Identity, index}, index, func(found historyRow, _ id.CommitIndex) bool {
				if found.Index == index {
					swap.New = found.Version
				} else {
					swap.Expected = found.Version
				}
				return found.Index == index
			})
			row.Swaps = append(append(append(row.Swaps, swap.Identity[:]...), swap.Expected[:]...), swap.New[:]...)
		}
	}
	return errors.Join(err, view.close())
}

func (s *Store) hidePurgedVersionsLocked(rows []*ringpb.FeedRow) {
	for position := 0; position < len(rows) && len(s.records.tombstones) > 0; position++ {
		for swap := range slices.Chunk(rows[position].Swaps, ringpb.SwapSize) {
			if s.isPurgedLocked(id.Identity(swap)) {
				clear(swap[ringpb.IdentitySize:])
			}
		}
	}
}
