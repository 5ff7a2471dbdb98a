package history

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"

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
}

// IsDirectory reports whether the sides that exist are directories.
func (p *Pair) IsDirectory() bool { return p.From.IsDirectory() || p.To.IsDirectory() }

// Visitor receives every directory, and every other name whose version differs, depth first and in name order.
type Visitor struct {
	// Enter may return fs.SkipDir to leave out a directory's entries and the call of Leave.
	Enter func(*Pair) error
	// Leave, which may be nil, follows a directory's entries.
	Leave func(*Pair) error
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
	earlier, err := later.resolveAt(ctx, request.Credentials, h.tree.At(min(from, to)))
	if from > to {
		return Pair{From: later.node, To: earlier}, err
	}
	return Pair{From: earlier, To: later.node}, err
}

// Walk visits node, the version of the request's path at index, and everything below it, as the To side of each pair.
func (h *History) Walk(ctx context.Context, request Request, index id.CommitIndex, node tree.Node, visitor Visitor) error {
	return (&comparison{History: h, Request: request, Visitor: visitor, indexes: [2]id.CommitIndex{0, index}}).run(ctx, Pair{To: node})
}

// comparison walks two trees together. It enters equal directories too, because a save leaves its directory unchanged.
type comparison struct {
	*History
	Request
	Visitor
	indexes    [2]id.CommitIndex // of From and To
	prefetches sync.WaitGroup
}

func (c *comparison) run(ctx context.Context, top Pair) error {
	defer c.prefetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return c.visitPairs(ctx, c.appendPair(nil, top))
}

// appendPair appends pair, as a removal and an addition if only one side is a directory.
func (c *comparison) appendPair(pairs []Pair, pair Pair) []Pair {
	if pair.From.Exists() && pair.To.Exists() && pair.From.IsDirectory() != pair.To.IsDirectory() {
		removal, addition := pair, pair
		removal.To, addition.From = tree.Node{}, tree.Node{}
		return c.appendPair(c.appendPair(pairs, removal), addition)
	}
	for _, node := range [...]tree.Node{pair.From, pair.To} {
		if node.IsDirectory() && node.Root.Content.Size > 0 && c.Credentials.CheckAccess(node.Root, namespace.AccessRead|namespace.AccessExecute) != nil {
			pair.IsUnreadable = true
		}
	}
	return append(pairs, pair)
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
		err := c.Enter(pair)
		if pair.IsDirectory() {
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
	if directory.IsUnreadable {
		result <- pairPage{}
		return result
	}
	c.prefetches.Go(func() {
		var page pairPage
		page.err = c.runStep(ctx, func(ctx context.Context) error {
			rows, lastName, err := c.listRows(ctx, [2]tree.Node{directory.From, directory.To}, after)
			for _, row := range rows {
				page.pairs = c.appendPair(page.pairs, Pair{Name: row.name, Path: path.Join(directory.Path, row.name),
					Depth: directory.Depth + 1, From: row.nodes[0], To: row.nodes[1]})
			}
			page.lastName = lastName
			return err
		})
		result <- page
	})
	return result
}
