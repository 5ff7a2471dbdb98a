package ringclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// feedPageTimeout is how long a member gets for a page, besides the query's wait. It doubles with each pass over the members.
	feedPageTimeout = time.Second
	// maxFeedSilence exceeds the interval of the leader's idle entries.
	maxFeedSilence = 900 * time.Millisecond
)

// feedSource is the member that serves this client's reads of the feed. It is a random follower, because the leader's rate of
// requests limits commits.
type feedSource struct {
	isStarted atomic.Bool
	address   atomic.Pointer[string] // nil: choose one
}

// HasFeed implements pointer.Feed.
func (c *Client) HasFeed() bool { return c.feed.isStarted.Load() }

// listFeedMembers returns the addresses of all members, in the order in which to ask them.
func (c *Client) listFeedMembers() []string {
	addresses := slices.Clone(c.discovery.getAddresses())
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	getRank := func(address string) int {
		if current := c.discovery.leader.Load(); current != nil && current.address == address {
			return 2
		} else if preferred := c.feed.address.Load(); preferred != nil && *preferred == address {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(addresses, func(first, second string) int { return getRank(first) - getRank(second) })
	return addresses
}

// ReadFeed implements pointer.Feed.
func (c *Client) ReadFeed(ctx context.Context, query pointer.FeedQuery) (pointer.FeedPage, error) {
	if !c.HasFeed() { // A member of an earlier release has no such method, and would be asked until ctx ends.
		if _, err := c.getLastKnownHeader(ctx); !c.HasFeed() {
			return pointer.FeedPage{}, cmp.Or(err, pointer.ErrNoFeed)
		}
	}
	request := &ringpb.FeedQuery{AfterIndex: uint64(query.After), UntilIndex: uint64(query.Until), WaitNanoseconds: int64(query.Wait),
		Filter: query.Filter, OmitsVersions: query.OmitsVersions}
	var page *ringpb.FeedPage
	err := c.repeatPasses(ctx, uint64(max(query.After, query.Until)), feedPageTimeout, func(timeout time.Duration) error {
		addresses, startTime, startElapsed := c.listFeedMembers(), time.Now(), c.elapsedNanoseconds.Load()
		position, err := c.callEachMember(ctx, addresses, query.Wait+timeout, func(ctx context.Context, address string) (*ringpb.Header, error) {
			page = &ringpb.FeedPage{}
			err := c.config.Transport.Call(ctx, address, ringpb.MethodReadFeed, request, page)
			if errkind.Of(err) == errkind.Unsupported {
				err = errkind.Unavailable.Errorf("the ring member at %s has not applied the start of the change feed", address)
			}
			return page.Header, err
		})
		if err == nil {
			// A member that is cut off from the leader would hide every later commit.
			if isSilent := time.Since(startTime) > maxFeedSilence && uint64(page.Header.ElapsedNanoseconds) <= startElapsed; isSilent {
				position = (position + 1) % len(addresses)
			}
			c.feed.address.Store(&addresses[position])
		}
		return err
	})
	if err != nil {
		return pointer.FeedPage{}, err
	}
	return ringpb.DecodeFeedPage(page, query.OmitsVersions)
}
