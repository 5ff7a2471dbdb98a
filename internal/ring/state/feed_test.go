package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

func (s *testStore) startFeed() {
	position := s.GetSummary().Applied
	position.Index++
	_, err := s.Apply(position, encodeMessage(&ringpb.Entry{UnixNano: int64(s.elapsed), ElapsedNanoseconds: int64(s.elapsed), StartsFeed: true}))
	require.NoError(s.t, err)
}

// readWholeFeed returns the commits without their times.
func (s *testStore) readWholeFeed(afterIndex id.CommitIndex, filter []uint32) (commits []pointer.FeedCommit, err error) {
	for isFirst := true; isFirst || afterIndex < s.GetSummary().CommitIndex; isFirst = false {
		encoded, err := s.ReadFeed(&ringpb.FeedQuery{AfterIndex: uint64(afterIndex)}, NewFeedFilter(filter))
		if err != nil {
			return nil, err
		}
		page, err := ringpb.DecodeFeedPage(encoded, false)
		require.NoError(s.t, err)
		for _, commit := range page.Commits {
			commit.Time = time.Time{}
			commits = append(commits, commit)
		}
		afterIndex = page.LastIndex
	}
	return commits, nil
}

func newCreation(directories ...id.Identity) *pointer.Transaction {
	return &pointer.Transaction{Swaps: []pointer.Swap{{Identity: id.NewIdentity(), New: id.Version{1}}}, Directories: directories}
}

func TestFeedMatchesTheCommitsThroughRestartsAndPruning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newTestStore(t)
		defer func() { require.NoError(t, s.Close()) }()
		s.startFeed()
		var expected []pointer.FeedCommit
		versions, pruneCount := map[id.Identity]id.Version{}, 0
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				transaction := &pointer.Transaction{}
				for _, number := range rapid.SliceOfNDistinct(rapid.ByteRange(1, 5), 0, 3, rapid.ID).Draw(t, "identities") {
					swap := pointer.Swap{Identity: id.Identity{number}, Expected: versions[id.Identity{number}]}
					if swap.Expected.IsZero() || rapid.IntRange(0, 3).Draw(t, "kind") > 0 {
						swap.New = id.Version{number, byte(s.sequence), byte(s.sequence >> 8)}
					}
					transaction.Swaps, versions[swap.Identity] = append(transaction.Swaps, swap), swap.New
				}
				if rapid.Bool().Draw(t, "has directories") {
					transaction.Directories, transaction.UnlinkedDirectories = []id.Identity{{9}}, []id.Identity{{9}}
				}
				s.elapsed += time.Duration(rapid.IntRange(0, 3000).Draw(t, "milliseconds")) * time.Millisecond
				result := s.applyBatch(s.newBatch(transaction, &pointer.Transaction{Swaps: []pointer.Swap{{Identity: id.Identity{7}, Expected: id.Version{7}}}}))
				if require.Len(t, result.Refusals, 1); len(transaction.Swaps) > 0 {
					expected = append(expected, pointer.FeedCommit{Commit: pointer.Commit{Index: id.CommitIndex(result.FirstIndex)},
						Swaps: transaction.Swaps, Directories: transaction.Directories, UnlinksDirectory: len(transaction.Directories) > 0})
				}
			},
			"write":  func(t *rapid.T) { require.NoError(t, s.WritePending()) },
			"reopen": func(*rapid.T) { s.reopen() },
			"prune": func(t *rapid.T) {
				if pruneCount++; pruneCount < 3 {
					_, err := s.Prune(t.Context())
					require.NoError(t, err)
				}
			},
			"": func(t *rapid.T) {
				summary := s.GetSummary()
				afterIndex := id.CommitIndex(rapid.Uint64Range(0, uint64(summary.CommitIndex)).Draw(t, "cursor"))
				commits, err := s.readWholeFeed(afterIndex, nil)
				if afterIndex < summary.Horizon {
					require.ErrorIs(t, err, errkind.Expired)
					return
				}
				require.NoError(t, err)
				later := slices.DeleteFunc(slices.Clone(expected), func(commit pointer.FeedCommit) bool { return commit.Index <= afterIndex })
				require.Equal(t, append([]pointer.FeedCommit(nil), later...), commits)
			},
		})
	})
}

func TestFeedRefusesACursorBeforeItsStart(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.applyBatch(s.newBatch(newCreation(), newCreation()))
	_, err := s.readWholeFeed(2, nil)
	require.ErrorIs(t, err, errkind.Unsupported)

	s.startFeed()
	s.applyBatch(s.newBatch(newCreation()))
	s.startFeed()
	s.reopen()
	require.EqualValues(t, feedFormatVersion, s.metadata.FormatVersion)
	_, err = s.readWholeFeed(1, nil)
	require.ErrorIs(t, err, errkind.Expired)
	require.ErrorContains(t, err, "the commits after @2")
	commits, err := s.readWholeFeed(2, nil)
	require.NoError(t, err)
	require.Len(t, commits, 1)
}

func TestFeedRefusesACursorBeforeARestore(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.startFeed()
	s.applyBatch(s.newBatch(newCreation()))
	membership := &ringpb.Membership{}
	require.NoError(t, s.Reassign(t.Context(), membership, time.Time{}))
	creation := newCreation()
	creation.Epoch = s.GetSummary().Epoch
	s.applyBatch(s.newBatch(creation))
	for _, afterIndex := range []id.CommitIndex{0, 1, 2} {
		_, err := s.readWholeFeed(afterIndex, nil)
		require.ErrorIs(t, err, errkind.Expired)
		require.ErrorContains(t, err, "precedes a restore")
	}
	commits, err := s.readWholeFeed(id.CommitIndex(membership.RestoredIndex), nil)
	require.NoError(t, err)
	require.Len(t, commits, 1)
}

func TestFeedFilterFollowsNewDirectoriesAndKeepsUnknownOnes(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.startFeed()
	watched, created, other := id.Identity{15: 1}, id.Identity{15: 2}, id.Identity{15: 65}
	s.applyBatch(s.newBatch(newCreation(other), newCreation(created), newCreation(created, watched), newCreation(), newCreation(created), newCreation(other)))
	for range 2 { // from memory, and from the database
		commits, err := s.readWholeFeed(0, []uint32{pointer.GetFeedFilterKey(watched)})
		require.NoError(t, err)
		var indexes []id.CommitIndex
		for _, commit := range commits {
			indexes = append(indexes, commit.Index)
		}
		require.Equal(t, []id.CommitIndex{3, 4, 5}, indexes)
		s.reopen()
	}
}

func TestFeedPagesPastTheRowsInMemoryAndIsPruned(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.startFeed()
	const commitCount = 600
	for range commitCount {
		s.applyBatch(s.newBatch(newCreation(make([]id.Identity, 4096)...)))
	}
	require.NotZero(t, s.feedTail.afterIndex)
	commits, err := s.readWholeFeed(0, nil)
	require.NoError(t, err)
	require.Len(t, commits, commitCount)

	s.reopen()
	s.expireHistory()
	_, err = s.Prune(t.Context())
	require.NoError(t, err)
	require.NoError(t, s.scanStoredFeed(0, 0, func(row *feedRow) bool {
		require.Fail(t, "a row outlived its generation", "commit index %d", row.index)
		return false
	}))
}
