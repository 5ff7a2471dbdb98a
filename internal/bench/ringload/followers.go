package ringload

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const directoriesPerFollower = 100

// runWithFollowers runs action while the followers poll the change feed as peers do, each on its own connections. It records the
// time from each commit's start at the leader to its arrival.
func (r *runner) runWithFollowers(ctx context.Context, action func() error) error {
	if r.FollowerCount == 0 {
		return action()
	}
	feeds := make([]pointer.Feed, r.FollowerCount)
	var startIndex id.CommitIndex
	for number := range feeds {
		client, err := r.system.Connect()
		if err == nil {
			_, startIndex, err = client.Read(ctx, nil)
		}
		if err != nil {
			return err
		}
		if feeds[number], _ = client.(pointer.Feed); feeds[number] == nil || !feeds[number].HasFeed() {
			return errkind.Unsupported.Errorf("--followers needs a change feed, which a ring starts only with at least 3 --witnesses")
		}
		if _, err := feeds[number].ReadFeed(ctx, pointer.FeedQuery{After: startIndex}); err != nil { // opens the connection
			return err
		}
	}
	followCtx, stop := context.WithCancel(ctx)
	delays, startTime := make([]histogram, 1), time.Now()
	var followers errgroup.Group
	for number, feed := range feeds {
		followers.Go(func() error {
			return r.keys.followDirectory(followCtx, feed, startIndex, number*directoryCount/len(feeds), &delays[0])
		})
	}
	err := action()
	stop()
	err = errors.Join(err, followers.Wait())
	r.measurements = append(r.measurements, summarizeHistograms("feed_delay", delays, time.Since(startTime)))
	return err
}

// followDirectory checks that each swap in a directory continues from the last one of its identity, until ctx ends.
func (k *keySpace) followDirectory(ctx context.Context, feed pointer.Feed, startIndex id.CommitIndex, directory int, delays *histogram) error {
	query, versions := pointer.FeedQuery{After: startIndex, Wait: changefeed.PollWait}, map[id.Identity]id.Version{}
	for number := range directoriesPerFollower {
		query.Filter = append(query.Filter, pointer.GetFeedFilterKey(k.getDirectory(directory+number*directoryCount)))
	}
	slices.Sort(query.Filter)
	for {
		requestTime := time.Now()
		page, err := feed.ReadFeed(ctx, query)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		for _, commit := range page.Commits {
			delays.addLatency(time.Since(commit.Time))
			swap := commit.Swaps[0]
			if last, isKnown := versions[swap.Identity]; isKnown && last != swap.Expected {
				k.recorder.AddFailure(bench.Stale, "commit %d replaces version %s, and the feed's last was %s", commit.Index, swap.Expected, last)
			}
			versions[swap.Identity] = swap.New
		}
		if query.After = page.LastIndex; page.LastIndex >= page.NewestIndex {
			goroutine.Sleep(ctx, changefeed.MinPollInterval-time.Since(requestTime))
		}
	}
}
