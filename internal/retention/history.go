package retention

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

const historyPageSize = 256

// HistoryReader reads the retained versions of files and directories, up to one commit index. It is safe for
// concurrent use, and evicts nothing that other readers have cached.
type HistoryReader struct {
	Index    id.CommitIndex
	Versions *version.Store

	ring  pointer.Ring
	fetch FetchFunc
}

// NewHistoryReader returns a reader of the history up to index.
func NewHistoryReader(ring pointer.Ring, fetch FetchFunc, index id.CommitIndex) *HistoryReader {
	return &HistoryReader{Index: index, Versions: NewVersionStore(fetch), ring: ring, fetch: fetch}
}

// Revision is a retained version of an identity.
type Revision struct {
	pointer.Pointer
	// Root is nil if the root block is missing or malformed.
	Root *version.Root
	// Successor is the next retained pointer, which is a deletion if its Version is zero. It is zero if the version is
	// current, or if it was deleted before the retention period.
	Successor pointer.Pointer
	IsCurrent bool
}

// ReadPointers returns the pointers of identities at the reader's index.
func (r *HistoryReader) ReadPointers(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, error) {
	return r.ReadPointersAt(ctx, r.Index, identities)
}

// ReadPointersAt is ReadPointers for another index.
func (r *HistoryReader) ReadPointersAt(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]pointer.Pointer, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	return r.ring.ReadAt(ctx, index, identities)
}

// LoadRoots returns the root of each pointer, or nil if it has no version or that is unreadable.
func (r *HistoryReader) LoadRoots(ctx context.Context, pointers []pointer.Pointer) ([]*version.Root, error) {
	var hashes []id.Hash
	for _, loaded := range pointers {
		if !loaded.Version.IsZero() {
			hashes = append(hashes, id.Hash(loaded.Version))
		}
	}
	blocks, err := blockGetter{r.fetch}.fetchBlocks(ctx, hashes)
	roots := make([]*version.Root, len(pointers))
	for index := 0; err == nil && index < len(pointers); index++ {
		if !pointers[index].Version.IsZero() {
			roots[index], _ = version.DecodeRoot(blocks[0]) // nil for a missing or malformed block
			blocks = blocks[1:]
		}
	}
	return roots, err
}

// VisitRevisions calls visit for each retained version of identity, newest first. current is its result from ReadPointers.
func (r *HistoryReader) VisitRevisions(ctx context.Context, identity id.Identity, current pointer.Pointer, visit func(Revision) error) error {
	var successor pointer.Pointer
	for index := r.Index; index > 0; index = successor.Index - 1 {
		pageContext, cancel := context.WithTimeout(ctx, RequestTimeout)
		pointers, err := r.ring.ReadHistory(pageContext, identity, index, historyPageSize)
		cancel()
		if err != nil {
			return err
		}
		roots, err := r.LoadRoots(ctx, pointers)
		for position := 0; err == nil && position < len(pointers); position++ {
			if visited := pointers[position]; !visited.Version.IsZero() {
				err = visit(Revision{Pointer: visited, Root: roots[position], Successor: successor, IsCurrent: visited.Version == current.Version})
			}
			successor = pointers[position]
		}
		if err != nil || len(pointers) < historyPageSize {
			return err
		}
	}
	return nil
}

// ReadNewestRoot returns the root of the last retained version of identity, or nil if there is none or it is unreadable.
func (r *HistoryReader) ReadNewestRoot(ctx context.Context, identity id.Identity) (*version.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	pointers, err := r.ring.ReadHistory(ctx, identity, r.Index, 2)
	position := slices.IndexFunc(pointers, func(listed pointer.Pointer) bool { return !listed.Version.IsZero() })
	if err != nil || position < 0 {
		return nil, err
	}
	roots, err := r.LoadRoots(ctx, pointers[position:position+1])
	return roots[0], err
}

// PastEntry is an entry that some retained version of a directory has.
type PastEntry struct {
	// Entry has the identity's newest name in the directory.
	version.Entry
	// CurrentNames are its names in the directory's current version.
	CurrentNames []string
}

// ListPastEntries returns one entry for each identity that a retained version of directory names. It calls visit, which
// may be nil, as VisitRevisions does, and skips the versions whose root block is unreadable.
func (r *HistoryReader) ListPastEntries(ctx context.Context, directory id.Identity, current pointer.Pointer, visit func(Revision) error) (entries []PastEntry, err error) {
	var newer version.Content
	positions := map[id.Identity]int{}
	err = r.VisitRevisions(ctx, directory, current, func(revision Revision) (err error) {
		if visit != nil {
			err = visit(revision)
		}
		if err != nil || revision.Root == nil {
			return err
		}
		err = r.Versions.DiffEntries(ctx, newer, revision.Root.Content, func(_, older version.Entry) error {
			if _, isListed := positions[older.Identity]; !isListed && !older.Identity.IsZero() {
				positions[older.Identity], entries = len(entries), append(entries, PastEntry{Entry: older})
			}
			if revision.IsCurrent {
				listed := &entries[positions[older.Identity]]
				listed.CurrentNames = append(listed.CurrentNames, older.Name)
			}
			return nil
		})
		newer = revision.Root.Content
		return err
	})
	return entries, err
}
