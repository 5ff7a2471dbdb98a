package pinned

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

// A view must know which of the identities that it has shown differ in the current tree. It reads the pointer of each once, and
// then only of those that the change feed names. While the feed does not answer, it polls them all.

const (
	// followerDelay lets a follower apply the commit index that the leader has just named.
	followerDelay = 25 * time.Millisecond
	// feedWait is how long a check waits for the feed. The read goes on for feedTimeout, so that the next asks another member.
	feedWait, feedTimeout = 300 * time.Millisecond, 5 * time.Second
	// maxCursorAge bounds the part of the feed that one read scans.
	maxCursorAge = 10 * time.Second
)

// changeTracking is guarded by View.mu.
type changeTracking struct {
	// generation counts the times that View.versions was rewritten.
	generation int
	cursor     feedCursor
	// differences and its values are replaced, and never modified.
	differences map[id.Identity]*difference
	// followsFeed is false if the last check has polled. suspectCount is that of the last check of files.
	followsFeed  bool
	suspectCount int
}

// feedCursor states that the differences of the first identityCount of View.identities are complete up to index, which was
// current at time.
type feedCursor struct {
	index         id.CommitIndex
	time          time.Time
	identityCount int
}

// difference describes the current version of an identity that has had another version than the view shows.
type difference struct {
	version id.Version
	// names are those that have changed in a directory. With isReplaced any may have, or its permissions.
	names      map[string]bool
	isReplaced bool
}

// Changes has a commit index of the present, and what the feed has of some views up to it.
type Changes struct {
	index id.CommitIndex
	time  time.Time
	// err is the failure to learn index.
	err error
	// starts has the state of each view whose swaps since its cursor are all in swapped.
	starts  map[*View]changeTracking
	swapped map[id.Identity]bool
}

// ReadChanges makes two small requests to the ring, one of them with 4 bytes for each distinct directory of views.
func ReadChanges(ctx context.Context, ring pointer.Ring, views []*View) *Changes {
	c := readCurrentIndex(ctx, ring)
	if c.err != nil || !ring.HasFeed() {
		return c
	}
	starts, query := map[*View]changeTracking{}, pointer.FeedQuery{After: c.index, Until: c.index, OmitsVersions: true}
	for _, v := range views {
		v.mu.Lock()
		tracking, directories := v.tracking, v.directories
		v.mu.Unlock()
		if cursor := tracking.cursor; cursor.identityCount == 0 {
			starts[v] = tracking
		} else if cursor.index <= c.index && time.Since(cursor.time) < maxCursorAge {
			starts[v], query.After = tracking, min(query.After, cursor.index)
			for _, directory := range directories {
				query.Filter = append(query.Filter, pointer.GetFeedFilterKey(directory))
			}
		}
	}
	slices.Sort(query.Filter)
	query.Filter = slices.Compact(query.Filter)
	result := make(chan map[id.Identity]bool, 1)
	go func() { result <- readSwappedIdentities(ctx, ring, query) }()
	select {
	case c.swapped = <-result:
	case <-time.After(feedWait):
	}
	if c.swapped != nil {
		c.starts = starts
	}
	return c
}

func readCurrentIndex(ctx context.Context, ring pointer.Ring) *Changes {
	ctx, cancel := context.WithTimeout(ctx, DirectoryCheckInterval)
	defer cancel()
	c := &Changes{time: time.Now()}
	// A linearizable read of the identities would lease them, and every save of one would have to revoke that.
	_, c.index, c.err = ring.Read(ctx, nil)
	return c
}

// readSwappedIdentities returns nil after a failure.
func readSwappedIdentities(ctx context.Context, feed pointer.Feed, query pointer.FeedQuery) map[id.Identity]bool {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	swapped := map[id.Identity]bool{}
	if query.After < query.Until {
		goroutine.Sleep(ctx, followerDelay)
	}
	for query.After < query.Until {
		page, err := feed.ReadFeed(ctx, query)
		if err != nil {
			return nil
		}
		for _, commit := range page.Commits {
			for _, swap := range commit.Swaps {
				swapped[swap.Identity] = true
			}
		}
		query.After = page.LastIndex
	}
	return swapped
}

// updateDifferences returns those as of changes, or of now if that is nil. Unless includesFiles is set, those of files may be older.
func (v *View) updateDifferences(ctx context.Context, changes *Changes, includesFiles bool) (map[id.Identity]*difference, error) {
	if changes == nil {
		changes = readCurrentIndex(ctx, v.fs.Tree.Ring)
	}
	if changes.err != nil {
		return nil, changes.err
	}
	v.mu.Lock()
	generation, identityCount, identities := v.tracking.generation, len(v.identities), v.directories
	start, followsFeed := changes.starts[v]
	if followsFeed = followsFeed && start.generation == generation; followsFeed {
		identities = slices.Clone(v.identities[start.cursor.identityCount:])
		for identity := range changes.swapped {
			if _, isObserved := v.versions[identity]; isObserved {
				identities = append(identities, identity)
			}
		}
	} else if includesFiles {
		identities = v.identities
	}
	v.mu.Unlock()
	v.polledCount.Add(int64(len(identities)))
	pointers, err := v.readPointers(ctx, changes.index, identities)
	if err != nil {
		return nil, err
	}
	found := v.findDifferences(ctx, identities, pointers)

	v.mu.Lock()
	defer v.mu.Unlock()
	tracking := &v.tracking
	if tracking.generation != generation { // The view was idle, or the next check follows soon.
		return nil, nil
	}
	if len(found) > 0 {
		merged := make(map[id.Identity]*difference, len(tracking.differences)+len(found))
		maps.Copy(merged, tracking.differences)
		maps.Copy(merged, found)
		tracking.differences = merged
	}
	if tracking.followsFeed = followsFeed; followsFeed || includesFiles {
		tracking.cursor = feedCursor{changes.index, changes.time, identityCount}
	} else { // A concurrent check may have had a later index.
		tracking.cursor.index = min(tracking.cursor.index, changes.index)
	}
	return tracking.differences, nil
}

// findDifferences returns the difference of each of identities whose pointer has a version that the view has not recorded.
func (v *View) findDifferences(ctx context.Context, identities []id.Identity, pointers []pointer.Pointer) map[id.Identity]*difference {
	found, earlierVersions := map[id.Identity]*difference{}, map[id.Identity]id.Version{}
	v.mu.Lock()
	directories := v.directories
	for position, identity := range identities {
		known := v.tracking.differences[identity]
		if known == nil {
			known = &difference{version: v.versions[identity]}
		}
		if current := pointers[position].Version; current != known.version {
			found[identity], earlierVersions[identity] = &difference{current, known.names, known.isReplaced}, known.version
		}
	}
	v.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(diffConcurrency)
	for _, directory := range directories {
		if changed := found[directory]; changed != nil && !changed.isReplaced {
			group.Go(func() error {
				v.addChangedNames(ctx, changed, earlierVersions[directory])
				return nil
			})
		}
	}
	_ = group.Wait() // No function fails.
	return found
}

// addChangedNames adds the names that differ between the versions earlier and changed.version of a directory. A failure counts as a
// change of all.
func (v *View) addChangedNames(ctx context.Context, changed *difference, earlier id.Version) {
	var after *version.Root
	if !changed.version.IsZero() {
		after, _ = v.fs.Tree.Versions.LoadRoot(ctx, changed.version)
	}
	names, isReplaced, err := v.listChangedNames(ctx, earlier, after)
	merged := make(map[string]bool, len(changed.names)+len(names))
	maps.Copy(merged, changed.names)
	for _, name := range names {
		merged[name] = true
	}
	if changed.names = merged; isReplaced || err != nil || len(merged) > maxChangedNames {
		changed.names, changed.isReplaced = nil, true
	}
}
