package ring

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/state"
)

const (
	// feedScanInterval is the least time between two scans for one waiting request, so that a commit wakes few of them.
	feedScanInterval = 40 * time.Millisecond
	maxFeedWait      = 5 * time.Second
)

// readFeed serves ringpb.MethodReadFeed from the applied state, on any member.
func (r *replica) readFeed(ctx context.Context, query *ringpb.FeedQuery) (*ringpb.FeedPage, error) {
	r.pacer.otherCount.Add(1)
	if summary, index := r.store.GetSummary(), max(query.AfterIndex, query.UntilIndex); uint64(summary.CommitIndex) < index {
		return nil, errkind.Unavailable.Errorf("ring member %s has applied commit index %d, expected %d", r.config.Name, summary.CommitIndex, index)
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(query.WaitNanoseconds), maxFeedWait))
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	filter := state.NewFeedFilter(query.Filter)
	for {
		header := r.newHeader() // first, so that a page that reaches the end of the feed covers its commit index
		page, err := r.store.ReadFeed(query, filter)
		if err != nil {
			return nil, err
		}
		if len(page.Rows) > 0 || ctx.Err() != nil || query.UntilIndex != 0 {
			page.Header = header
			return page, nil
		}
		if page.LastIndex > query.AfterIndex { // Commits are arriving, and none matches.
			goroutine.Sleep(ctx, feedScanInterval)
		} else {
			select {
			case <-r.store.GetFeedSignal(id.CommitIndex(page.LastIndex)):
			case <-ctx.Done():
			}
		}
		query.AfterIndex = page.LastIndex
	}
}
