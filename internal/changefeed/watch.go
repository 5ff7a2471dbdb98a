package changefeed

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxWatchedDirectories bounds the filter, which each request carries, at 128 KiB. A larger subtree gets every row.
	maxWatchedDirectories = 1 << 15
	// walkRetryInterval follows a walk that has failed, or found too many directories.
	walkRetryInterval = 10 * time.Minute
	walkConcurrency   = 8
)

var errTooManyDirectories = errors.New("the subtree has too many directories for a filter")

// watchSet is the directories whose rows a reader needs: those on its path, and all below it. A walk finds them in the background,
// and until then the reader gets every row.
type watchSet struct {
	// directories is complete only if isActive. Until then it has those that commits have added since the start of the walk.
	directories map[id.Identity]bool
	isActive    bool
	filter      []uint32 // of directories, or nil

	walkResult   chan []id.Identity // nil unless a walk is running; receives nil after a failure
	cancelWalk   context.CancelFunc
	nextWalkTime time.Time
}

func (w *watchSet) contains(directory id.Identity) bool {
	return !w.isActive || w.directories[directory]
}

// reset makes the reader get every row until another walk has ended.
func (w *watchSet) reset() {
	if w.walkResult != nil {
		w.cancelWalk()
		<-w.walkResult
	}
	*w = watchSet{}
}

func (w *watchSet) add(directory id.Identity) {
	if w.directories != nil && !w.directories[directory] {
		w.directories[directory], w.filter = true, nil
	}
}

func (w *watchSet) remove(directory id.Identity) {
	if w.directories[directory] {
		delete(w.directories, directory)
		w.filter = nil
	}
}

// startWalk does nothing if the set is complete, or will be. top is zero if the path is no directory.
func (w *watchSet) startWalk(ctx context.Context, snapshot *tree.Snapshot, ancestors []id.Identity, top id.Identity) {
	if w.isActive || w.walkResult != nil || top == id.RootIdentity || time.Now().Before(w.nextWalkTime) {
		return
	}
	result := make(chan []id.Identity, 1)
	ctx, w.cancelWalk = context.WithCancel(ctx)
	w.directories, w.walkResult = map[id.Identity]bool{}, result
	go func() {
		if directories, err := listSubtree(ctx, snapshot, top); err != nil {
			result <- nil
		} else {
			result <- append(directories, ancestors...)
		}
	}()
}

// getFilter returns pointer.FeedQuery.Filter. hasActivated reports the first one after a walk.
func (w *watchSet) getFilter() (filter []uint32, hasActivated bool) {
	select {
	case directories := <-w.walkResult:
		w.cancelWalk()
		for _, directory := range directories {
			w.add(directory)
		}
		if w.walkResult, w.isActive, hasActivated = nil, directories != nil, directories != nil; !w.isActive {
			*w = watchSet{nextWalkTime: time.Now().Add(walkRetryInterval)}
		}
	default:
	}
	if len(w.directories) > 2*maxWatchedDirectories {
		w.reset()
	}
	if w.isActive && w.filter == nil {
		for directory := range maps.Keys(w.directories) {
			w.filter = append(w.filter, pointer.GetFeedFilterKey(directory))
		}
		slices.Sort(w.filter)
	}
	return w.filter, hasActivated
}

// listSubtree returns top and the directories below it.
func listSubtree(ctx context.Context, snapshot *tree.Snapshot, top id.Identity) (directories []id.Identity, err error) {
	if top.IsZero() {
		return nil, nil
	}
	directories = []id.Identity{top}
	for loadedCount := 0; loadedCount < len(directories); {
		nodes, err := snapshot.LoadMany(ctx, directories[loadedCount:min(len(directories), loadedCount+swapsPerLoad)])
		if err != nil {
			return nil, err
		}
		loadedCount += len(nodes)
		var mutex sync.Mutex
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(walkConcurrency)
		for _, node := range nodes {
			if !node.IsDirectory() || !HasSubdirectories(node) {
				continue
			}
			group.Go(func() error {
				return snapshot.VisitEntries(ctx, node, func(entry version.Entry) error {
					if entry.Kind != version.KindDirectory {
						return nil
					}
					mutex.Lock()
					defer mutex.Unlock()
					if directories = append(directories, entry.Identity); len(directories) > maxWatchedDirectories {
						return errTooManyDirectories
					}
					return nil
				})
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return directories, nil
}

// HasSubdirectories reports, by its link count, whether directory has any.
func HasSubdirectories(directory tree.Node) bool { return directory.Root.LinkCount != 2 }
