package pointer

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// ErrNoFeed is the error of a read of the feed before its start.
var ErrNoFeed = errkind.Unsupported.Errorf("the change feed starts at format level 4; `pumalo ring nodes` shows the nodes to upgrade or revoke")

// Feed is the ring's record of which identities each commit has swapped.
type Feed interface {
	// HasFeed reports, without a network call, whether the ring has been seen to record its commits. It starts to at format
	// level 4.
	HasFeed() bool

	// ReadFeed returns the commits that follow query.After and match query, without a gap and in commit order. It needs no
	// majority. It fails with errkind.Expired if After is past retention, or precedes the start of the feed or a restore of the
	// ring, with errkind.NotFound if it is in the future, and with ErrNoFeed if the feed has not started.
	ReadFeed(ctx context.Context, query FeedQuery) (FeedPage, error)
}

// FeedQuery selects a page of the feed.
type FeedQuery struct {
	After id.CommitIndex
	// Until, if not zero, is the last index to read. It must be committed.
	Until id.CommitIndex
	// Wait is how long the member waits for a commit that matches, if it has none.
	Wait time.Duration
	// Filter, if not empty, omits each commit that lists its directories, and lists none of these. It has the ascending
	// GetFeedFilterKey of each. For the rest of the page, it also matches the directories of each commit that has matched.
	Filter []uint32
	// OmitsVersions leaves Expected and New zero, which saves the member two reads of history for each swap.
	OmitsVersions bool
}

// GetFeedFilterKey returns the element of FeedQuery.Filter for directory.
func GetFeedFilterKey(directory id.Identity) uint32 {
	return uint32(directory[12])<<24 | uint32(directory[13])<<16 | uint32(directory[14])<<8 | uint32(directory[15])
}

// FeedPage has every matching commit after the query's After, up to and including LastIndex.
type FeedPage struct {
	Commits   []FeedCommit
	LastIndex id.CommitIndex
	// OldestIndex is the lowest valid After, and NewestIndex the last commit that the member had applied.
	OldestIndex, NewestIndex id.CommitIndex
}

// FeedCommit is a transaction that has swapped a pointer.
type FeedCommit struct {
	Commit
	// Swaps are in the order of the transaction. Both versions of a purged identity are zero.
	Swaps []Swap
	// Directories is that of the transaction.
	Directories []id.Identity
	// UnlinksDirectory is false if no directory has moved or been removed.
	UnlinksDirectory bool
}
