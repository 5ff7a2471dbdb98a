package changefeed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// PollWait is how long a member holds a follower's request.
	PollWait = 2 * time.Second
	// walkPollWait replaces it until the filter is known, so that a follower soon sends that.
	walkPollWait = 100 * time.Millisecond
	// MinPollInterval bounds a follower's rate of requests while it keeps up.
	MinPollInterval = 40 * time.Millisecond

	loadConcurrency = 32

	listAccess = namespace.AccessRead | namespace.AccessExecute
)

// Request selects changes.
type Request struct {
	Credentials *namespace.Credentials
	// Path is from ResolvePath. It stands for whatever has that path at each commit, and need not exist.
	Path  string
	After Cursor
	// Until is the last commit to read, unless Follows is set.
	Until   id.CommitIndex
	Follows bool
	// Newest is a commit index of the present. Today's permissions are at least as new.
	Newest id.CommitIndex
	// StepTimeout is how long each step of bounded work waits through a failover.
	StepTimeout time.Duration
}

func (r Request) runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	return step(ctx)
}

// ResolvePath returns treePath at index without symlinks, and whether it exists. It follows a symlink in the last component only
// before a slash. It fails unless the caller may reach the path, and list it if it is a directory.
func ResolvePath(ctx context.Context, n *namespace.Namespace, credentials *namespace.Credentials, index id.CommitIndex, treePath string,
) (canonicalPath string, exists bool, err error) {
	snapshot, followsSymlink := n.Tree.At(index), strings.HasSuffix(treePath, "/")
	found, err := n.ResolvePast(ctx, snapshot, credentials, strings.TrimRight(treePath, "/"), followsSymlink, 0)
	if err != nil && !errors.Is(err, errkind.NotFound) {
		return "", false, err
	}
	if found.Node.IsDirectory() {
		if err = credentials.CheckAccess(found.Node.Root, listAccess); err == nil {
			err = n.CheckPastAccess(ctx, credentials, found.Past, listAccess)
		}
		if err != nil {
			return "", false, fmt.Errorf("list %q: %w", treePath, err)
		}
	}
	canonicalPath, err = n.FindCanonicalPath(ctx, snapshot, credentials, treePath, followsSymlink)
	return canonicalPath, found.Node.Exists(), err
}

// Read calls visit with the changes at and below the request's path, in commit order. Each call has whole commits, apart from
// that of request.After, and position is the cursor after them. A call without changes reports only the position; the first comes as
// soon as the ring has accepted request.After. Read needs no ring majority. Its errors are those of pointer.Feed.ReadFeed.
func Read(ctx context.Context, n *namespace.Namespace, request Request, visit func(changes []Change, position Cursor) error) error {
	r := &reader{Request: request, namespace: n, tree: n.Tree, index: request.After.getCompleteIndex(), newestIndex: request.Newest}
	r.table = directoryTable{tree: n.Tree, isWatched: r.watch.contains, directories: map[id.Identity]knownDirectory{}, nameHints: map[id.Identity]string{}}
	defer r.watch.reset()
	err := r.runStep(ctx, r.start)
	if err == nil {
		err = visit(nil, request.After)
	}
	for isFirst := true; err == nil && (r.Follows || r.index < r.Until); isFirst = false {
		if r.Follows || !isFirst {
			r.watch.startWalk(ctx, r.tree.At(r.index), r.ancestors, r.top)
		}
		requestTime := time.Now()
		var changes []Change
		if changes, err = r.readPage(ctx); err == nil && r.index >= request.After.Index {
			err = visit(changes, Cursor{Index: r.index})
		}
		if r.Follows && r.index >= r.newestIndex && err == nil {
			goroutine.Sleep(ctx, MinPollInterval-time.Since(requestTime))
		}
	}
	return err
}

// reader is one call of Read.
type reader struct {
	Request
	namespace *namespace.Namespace
	tree      *tree.Tree

	// index is the last commit that has been read. table, ancestors and top describe its tree.
	index, newestIndex id.CommitIndex
	table              directoryTable
	// ancestors has the directories on Path. top is the last of them if that is Path itself, and otherwise zero.
	ancestors []id.Identity
	top       id.Identity
	watch     watchSet
}

func (r *reader) start(ctx context.Context) error {
	// This asks about the cursor alone, so that the feed's error precedes that of a read of the tree.
	if _, err := r.tree.Ring.ReadFeed(ctx, pointer.FeedQuery{After: r.index, Until: r.After.Index, OmitsVersions: true}); err != nil {
		return err
	}
	_, err := r.resolveAncestors(ctx, func(identity id.Identity) (tree.Node, error) {
		nodes, err := r.loadAtPosition(ctx, []id.Identity{identity})
		if err != nil {
			return tree.Node{}, err
		}
		return nodes[0], nil
	})
	return err
}

// resolveAncestors sets ancestors and top, and reports whether they have changed.
func (r *reader) resolveAncestors(ctx context.Context, loadDirectory func(id.Identity) (tree.Node, error)) (hasChanged bool, err error) {
	ancestors, top := []id.Identity{id.RootIdentity}, id.RootIdentity
	for name := range strings.FieldsFuncSeq(r.Path, func(character rune) bool { return character == '/' }) {
		directory, err := loadDirectory(top)
		var entry version.Entry
		if err == nil && directory.IsDirectory() {
			entry, _, err = r.tree.Versions.LookupEntry(ctx, directory.Root.Content, name)
		}
		if err != nil {
			return false, tree.ClassifyBlockError(err)
		}
		if entry.Kind != version.KindDirectory {
			top = id.Identity{}
			break
		}
		r.table.addNameHint(entry)
		ancestors, top = append(ancestors, entry.Identity), entry.Identity
	}
	hasChanged = !slices.Equal(ancestors, r.ancestors)
	r.ancestors, r.top = ancestors, top
	return hasChanged, nil
}

// readPage moves the reader past one page of the feed, or a part of one.
func (r *reader) readPage(ctx context.Context) ([]Change, error) {
	query := pointer.FeedQuery{After: r.index, Until: r.Until}
	var hasActivated bool
	if query.Filter, hasActivated = r.watch.getFilter(); hasActivated {
		maps.DeleteFunc(r.table.directories, func(directory id.Identity, _ knownDirectory) bool { return !r.watch.contains(directory) })
	}
	if r.Follows {
		if query.Until, query.Wait = 0, PollWait; r.watch.walkResult != nil {
			query.Wait = walkPollWait
		}
	}
	pageCtx, cancel := context.WithTimeout(ctx, r.StepTimeout+query.Wait)
	page, err := r.tree.Ring.ReadFeed(pageCtx, query)
	if cancel(); err != nil {
		return nil, err
	}
	r.newestIndex = max(r.newestIndex, page.NewestIndex, page.LastIndex)
	commits, err := r.preloadCommits(ctx, page.Commits)
	if err != nil {
		return nil, err
	}
	var candidates []candidate
	for position := range page.Commits {
		row := &page.Commits[position]
		var isFilterOutdated bool
		if candidates, isFilterOutdated, err = r.applyCommit(ctx, row, commits[position], candidates); err != nil {
			return nil, fmt.Errorf("read commit @%d: %w", row.Index, err)
		}
		if isFilterOutdated {
			if r.watch.reset(); query.Filter != nil {
				page.LastIndex = row.Index
				break
			}
		}
	}
	r.index = page.LastIndex
	return r.selectChanges(ctx, candidates)
}

// isRelevant reports whether row can concern Path, given the tree at index. A commit that creates or moves a directory into the
// subtree also swaps one that was there before.
func (r *reader) isRelevant(ctx context.Context, index id.CommitIndex, directories []id.Identity) (bool, error) {
	for _, directory := range directories {
		if r.top == id.RootIdentity || slices.Contains(r.ancestors, directory) {
			return true, nil
		}
		if !r.top.IsZero() && r.watch.contains(directory) {
			if isBelow, err := r.table.isBelow(ctx, index, directory, r.top); isBelow || err != nil {
				return isBelow, err
			}
		}
	}
	return len(directories) == 0, nil
}

// preloadCommits loads, in parallel, the rows that are probably relevant. The others are nil.
func (r *reader) preloadCommits(ctx context.Context, rows []pointer.FeedCommit) ([]*loadedCommit, error) {
	isLikely := make([]bool, len(rows))
	err := r.runStep(ctx, func(ctx context.Context) error {
		var directories []id.Identity
		for _, row := range rows {
			directories = append(directories, row.Directories...)
		}
		isMissing, err := r.table.loadAncestors(ctx, r.index, directories)
		isCreatedWithin := map[id.Identity]bool{}
		for position := 0; position < len(rows) && err == nil; position++ {
			all := rows[position].Directories
			existing := slices.DeleteFunc(slices.Clone(all), func(directory id.Identity) bool { return isMissing[directory] })
			if isLikely[position] = slices.ContainsFunc(all, func(directory id.Identity) bool { return isCreatedWithin[directory] }); !isLikely[position] && (len(existing) > 0 || len(all) == 0) {
				isLikely[position], err = r.isRelevant(ctx, r.index, existing)
			}
			for _, directory := range all {
				if isLikely[position] && (isMissing[directory] || !r.watch.contains(directory)) {
					isCreatedWithin[directory] = true
				}
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	commits := make([]*loadedCommit, len(rows))
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for position := range rows {
		if isLikely[position] {
			group.Go(func() error {
				commits[position], _ = r.loadCommit(ctx, &rows[position]) // applyCommit repeats a failed load that it needs.
				return nil
			})
		}
	}
	return commits, group.Wait()
}

// applyCommit moves the reader past row, and appends its changes to candidates. commit is nil unless row was preloaded.
func (r *reader) applyCommit(ctx context.Context, row *pointer.FeedCommit, commit *loadedCommit, candidates []candidate,
) (_ []candidate, isFilterOutdated bool, err error) {
	stepCtx, cancel := goroutine.WithLazyTimeout(ctx, r.StepTimeout)
	isRelevant, err := r.isRelevant(stepCtx, row.Index-1, row.Directories)
	if cancel(); err != nil || !isRelevant {
		r.table.applyRow(row)
		return candidates, false, err
	}
	if commit == nil {
		if commit, err = r.loadCommit(ctx, row); err != nil {
			return nil, false, err
		}
	}
	resolver := newPathResolver(commit, &r.table)
	var found []candidate
	err = r.runStep(ctx, func(ctx context.Context) (err error) {
		if found, err = resolver.listCandidates(ctx); err == nil && slices.ContainsFunc(r.ancestors, func(directory id.Identity) bool { return commit.nodes[directory] != nil }) {
			isFilterOutdated, err = r.resolveAncestors(ctx, func(identity id.Identity) (tree.Node, error) { return resolver.loadDirectory(ctx, identity, sideAfter) })
		}
		return err
	})
	r.table.applyRow(row)
	found = slices.DeleteFunc(found, func(other candidate) bool { return !r.concernsCandidate(other) })
	return append(candidates, found...), r.updateWatchSet(found) || isFilterOutdated, err
}

// updateWatchSet follows the directories of one commit. It reports whether one has brought subdirectories that no row has listed.
func (r *reader) updateWatchSet(candidates []candidate) (isOutdated bool) {
	for _, found := range candidates {
		switch {
		case r.concernsPath(found.after, false) && found.after.IsDirectory():
			if r.watch.add(found.after.Identity); !found.after.IsLost() {
				r.table.addCreated(found.after.Node)
			}
			isOutdated = isOutdated || found.before != nil && !r.concernsPath(found.before, false) && (found.after.IsLost() || HasSubdirectories(found.after.Node))
		case found.after == nil && found.before.IsDirectory():
			r.watch.remove(found.before.Identity)
			delete(r.table.directories, found.before.Identity)
		}
	}
	return isOutdated
}
