package history

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// prefetchCount is the number of sibling directories that a comparison lists ahead of its visitor.
const prefetchCount = 8

// Pair is one name in two states of the tree. At least one side exists, and a directory is never paired with a file.
type Pair struct {
	Name     string
	Path     string // below the compared path, for which it is empty
	Depth    int
	From, To tree.Node
	// IsUnreadable is set if the caller may not list a directory on either side. Its entries are then not visited.
	IsUnreadable bool

	// entries belong to From and To, and grants is the access to them that today's permissions leave the caller.
	entries [2]*namespace.PastEntry
	grants  [2]namespace.Access
	// isRetargeted marks the compared path if a symlink on it leads elsewhere than at the earlier time.
	isRetargeted bool
	// trackedText is trackedPath.text of the compared path.
	trackedText string
}

func (p *Pair) getNodes() [2]tree.Node { return [...]tree.Node{p.From, p.To} }

// CanReadTo reports whether the permissions of To, and those of today, let credentials read it.
func (p *Pair) CanReadTo(credentials *namespace.Credentials) bool {
	return p.grants[1]&namespace.AccessRead != 0 && credentials.CheckAccess(p.To.Root, namespace.AccessRead) == nil
}

// IsReadableToday reports whether today's permissions let the caller read From, which is side 0, or To.
func (p *Pair) IsReadableToday(side int) bool { return p.grants[side]&namespace.AccessRead != 0 }

// IsDirectory reports whether the sides that exist are directories.
func (p *Pair) IsDirectory() bool { return p.From.IsDirectory() || p.To.IsDirectory() }

// Visitor receives every directory, and every other name whose version differs, depth first and in name order.
type Visitor struct {
	// Enter may return fs.SkipDir to leave out a directory's entries and the call of Leave. It may replace From by a later
	// version of that directory.
	Enter func(*Pair) error
	// Leave, which may be nil, follows a directory's entries.
	Leave func(*Pair) error
	// IncludesUnchanged also visits the names whose versions are equal.
	IncludesUnchanged bool
	// GetDelta may be nil, or return nil. Once it has a result, directories without a change at or below them can be left out.
	GetDelta func() *changefeed.Delta
}

// Diff compares a path between two commit indexes. It follows the path of the later one back through the renames of
// directories. It needs no ring majority.
func (h *History) Diff(ctx context.Context, request Request, from, to id.CommitIndex, visitor Visitor) error {
	var top Pair
	err := request.runStep(ctx, func(ctx context.Context) (err error) {
		top, err = h.resolvePair(ctx, request, from, to)
		return err
	})
	if err != nil {
		return err
	}
	if !top.From.Exists() && !top.To.Exists() {
		return errkind.NotFound.Errorf("%q: no such file or directory at @%d or at @%d; `pumalo log` shows when it existed", request.Path, from, to)
	}
	return (&comparison{History: h, Request: request, Visitor: visitor, indexes: [2]id.CommitIndex{from, to}}).run(ctx, top)
}

func (h *History) resolvePair(ctx context.Context, request Request, from, to id.CommitIndex) (Pair, error) {
	later, err := h.trackPath(ctx, request.Credentials, h.tree.At(max(from, to)), request.Path)
	if err != nil {
		return Pair{}, err
	}
	earlier, err := h.resolveTrackedPath(ctx, request.Credentials, h.tree.At(min(from, to)), later)
	if err != nil {
		return Pair{}, err
	}
	pair := Pair{From: earlier, To: later.node, trackedText: later.text, entries: [2]*namespace.PastEntry{
		namespace.NewPastEntry(later.entry.Parent, later.entry.Name, earlier), namespace.NewPastEntry(later.entry.Parent, later.entry.Name, later.node)}}
	if later.isRedirected || !earlier.Exists() { // A symlink counts as it was at each time.
		past, err := h.trackPath(ctx, request.Credentials, h.tree.At(min(from, to)), request.Path)
		if kind := errkind.Of(err); err != nil && !slices.Contains([]errkind.Kind{errkind.AccessDenied, errkind.Invalid, errkind.SymlinkLoop}, kind) {
			return Pair{}, err
		}
		if past.node.Exists() && past.node.Identity != earlier.Identity {
			pair.From, pair.entries[0], pair.isRetargeted = past.node, past.entry, later.isDangling || later.isRedirected && past.start != later.start
		}
	}
	if from > to {
		pair.From, pair.To, pair.entries[0], pair.entries[1] = pair.To, pair.From, pair.entries[1], pair.entries[0]
	}
	return pair, nil
}

// Walk visits top, the result of ResolvePast for the request's path at index, and everything below it, as the To side
// of each pair.
func (h *History) Walk(ctx context.Context, request Request, index id.CommitIndex, top namespace.Location, visitor Visitor) error {
	pair := Pair{To: top.Node, entries: [2]*namespace.PastEntry{1: top.Past}}
	return (&comparison{History: h, Request: request, Visitor: visitor, indexes: [2]id.CommitIndex{0, index}}).run(ctx, pair)
}

// comparison walks two trees together. It enters equal directories too, because a save leaves its directory unchanged.
type comparison struct {
	*History
	Request
	Visitor
	indexes    [2]id.CommitIndex // of From and To
	prefetches sync.WaitGroup
	ancestors  namespace.AncestorAccessCache
}

func (c *comparison) run(ctx context.Context, top Pair) error {
	defer c.prefetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pairs := appendPair(nil, top)
	if err := c.runStep(ctx, func(ctx context.Context) error { return c.applyPermissions(ctx, pairs) }); err != nil {
		return err
	}
	return c.visitPairs(ctx, pairs)
}

// appendPair appends pair, as a removal and an addition if only one side is a directory.
func appendPair(pairs []Pair, pair Pair) []Pair {
	if pair.From.Exists() && pair.To.Exists() && pair.From.IsDirectory() != pair.To.IsDirectory() {
		removal, addition := pair, pair
		removal.To, addition.From = tree.Node{}, tree.Node{}
		return append(pairs, removal, addition)
	}
	return append(pairs, pair)
}

// applyPermissions sets the grants and IsUnreadable of pairs.
func (c *comparison) applyPermissions(ctx context.Context, pairs []Pair) error {
	const listAccess = namespace.AccessRead | namespace.AccessExecute
	var entries []*namespace.PastEntry
	var grants []*namespace.Access
	for side := range 2 {
		for index := range pairs {
			pair := &pairs[index]
			if pair.grants[side] = listAccess; pair.getNodes()[side].Exists() && !c.Credentials.IsRoot() {
				entries, grants = append(entries, pair.entries[side]), append(grants, &pair.grants[side])
			}
		}
	}
	if len(entries) == 0 {
		return nil
	}
	accesses, err := c.namespace.GetPastAccessInWalk(ctx, c.Credentials, &c.ancestors, entries)
	if err != nil {
		return err
	}
	for index, access := range accesses {
		*grants[index] = access.Granted
	}
	for index := range pairs {
		pair := &pairs[index]
		for side, node := range pair.getNodes() {
			// Only its owner may learn that such a directory is empty.
			if node.IsDirectory() && (node.Root.Content.Size > 0 || !c.Credentials.IsOwnerOrRoot(node.Root)) &&
				(pair.grants[side]&listAccess != listAccess || c.Credentials.CheckAccess(node.Root, listAccess) != nil) {
				pair.IsUnreadable = true
			}
		}
	}
	return nil
}

func (c *comparison) visitPairs(ctx context.Context, pairs []Pair) error {
	var pages []<-chan pairPage // the first pages of the next directories
	prefetchedCount := 0
	for index := range pairs {
		for ; prefetchedCount < len(pairs) && len(pages) < prefetchCount; prefetchedCount++ {
			if pairs[prefetchedCount].IsDirectory() {
				pages = append(pages, c.startListing(ctx, pairs[prefetchedCount], ""))
			}
		}
		pair := &pairs[index]
		listedVersion := pair.From.Pointer.Version
		err := c.Enter(pair)
		if pair.IsDirectory() {
			if err == nil && pair.From.Pointer.Version != listedVersion {
				pages[0] = c.startListing(ctx, *pair, "")
			}
			if err == nil {
				err = c.visitEntries(ctx, pair, pages[0])
			}
			pages = pages[1:]
		}
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
	}
	return nil
}

func (c *comparison) visitEntries(ctx context.Context, directory *Pair, nextPage <-chan pairPage) error {
	for nextPage != nil {
		page := <-nextPage
		if page.err != nil {
			return page.err
		}
		if nextPage = nil; page.lastName != "" {
			nextPage = c.startListing(ctx, *directory, page.lastName)
		}
		if err := c.visitPairs(ctx, page.pairs); err != nil {
			return err
		}
	}
	if c.Leave == nil {
		return nil
	}
	return c.Leave(directory)
}

// pairPage is part of the entries of a pair of directories.
type pairPage struct {
	pairs    []Pair
	lastName string // where the next page starts; empty in the last page
	err      error
}

func (c *comparison) startListing(ctx context.Context, directory Pair, after string) <-chan pairPage {
	result := make(chan pairPage, 1)
	if directory.IsUnreadable || c.hasNoEntryToVisit(directory) {
		result <- pairPage{}
		return result
	}
	c.prefetches.Go(func() {
		var page pairPage
		page.err = c.runStep(ctx, func(ctx context.Context) error {
			rows, lastName, err := c.listRows(ctx, directory.getNodes(), after)
			if err != nil {
				return err
			}
			for _, row := range rows {
				pair := Pair{Name: row.name, Path: path.Join(directory.Path, row.name), Depth: directory.Depth + 1, From: row.nodes[0], To: row.nodes[1]}
				for side, node := range row.nodes {
					pair.entries[side] = namespace.NewPastEntry(directory.entries[side], row.name, node)
				}
				page.pairs = appendPair(page.pairs, pair)
			}
			page.lastName = lastName
			return c.applyPermissions(ctx, page.pairs)
		})
		result <- page
	})
	return result
}
