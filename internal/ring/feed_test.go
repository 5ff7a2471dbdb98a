package ring_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

// followFeed sends each commit of the feed, until the test ends.
func (f *fixture) followFeed() <-chan pointer.FeedCommit {
	client, commits := f.NewClient(nil), make(chan pointer.FeedCommit, 1024)
	go func() {
		defer close(commits)
		for query := (pointer.FeedQuery{Wait: time.Second}); ; {
			page, err := client.ReadFeed(f.t.Context(), query)
			if err != nil {
				return
			}
			for _, commit := range page.Commits {
				commits <- commit
			}
			query.After = page.LastIndex
		}
	}()
	return commits
}

// checkNextCommitArrives commits, and expects exactly that commit within timeout.
func (f *fixture) checkNextCommitArrives(commits <-chan pointer.FeedCommit, timeout time.Duration) {
	f.t.Helper()
	expected := f.incrementCounter()
	select {
	case commit := <-commits:
		require.Equal(f.t, expected.Index, commit.Index)
		require.Equal(f.t, newSwap(f.identity, f.counter-1, f.counter).Swaps, commit.Swaps)
	case <-time.After(timeout):
		require.Fail(f.t, "the follower has not received the commit", "commit index %d, timeout %s", expected.Index, timeout)
	}
}

func TestFeedFollowerMissesNothingWhileEachMemberFails(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.mustCommit(&pointer.Transaction{})
		commits := f.followFeed()
		for _, member := range f.Members {
			time.Sleep(5 * time.Second)
			f.checkNextCommitArrives(commits, 50*time.Millisecond)
			member.Kill()
			f.checkNextCommitArrives(commits, 5*time.Second)
			member.Start()
		}
		_, err := f.client.ReadFeed(f.newContext(), pointer.FeedQuery{After: 1000})
		require.ErrorIs(t, err, errkind.NotFound)
	})
}

func TestFeedFollowerLeavesAMemberThatIsCutOffFromTheLeader(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.mustCommit(&pointer.Transaction{})
		commits := f.followFeed()
		for range 2 {
			for _, isolated := range f.Members {
				for _, other := range f.Members {
					f.Network.SetReachable(isolated.Name, other.Name, isolated == other)
					f.Network.SetReachable(other.Name, isolated.Name, isolated == other)
				}
				f.checkNextCommitArrives(commits, 5*time.Second)
				f.Network.Heal()
				time.Sleep(5 * time.Second)
			}
		}
	})
}

func TestFeedStartsAtTheSameCommitOnEveryMember(t *testing.T) {
	var isAllowed atomic.Bool
	runWithRing(t, ringtest.Options{AllowsFeed: isAllowed.Load}, func(f *fixture) {
		f.incrementCounter()
		last := f.incrementCounter()
		_, err := f.client.ReadFeed(f.newContext(), pointer.FeedQuery{After: last.Index})
		require.Same(f.t, pointer.ErrNoFeed, err, "no member is asked")

		isAllowed.Store(true)
		first := f.incrementCounter()
		isAllowed.Store(false)
		f.incrementCounter()
		time.Sleep(time.Second)
		for _, member := range f.Members {
			var page ringpb.FeedPage
			endpoint := f.Network.NewEndpoint("reader-of-"+member.Name, rpc.RolePeer)
			require.NoError(f.t, endpoint.Call(f.newContext(), member.Name, ringpb.MethodReadFeed, &ringpb.FeedQuery{AfterIndex: uint64(last.Index)}, &page))
			require.NoError(f.t, endpoint.Close())
			require.EqualValues(f.t, last.Index, page.OldestIndex)
			require.Len(f.t, page.Rows, 2)
			require.EqualValues(f.t, first.Index, page.Rows[0].CommitIndex)
		}
	})
}
