package history

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	historyPageSize   = 256
	lookupConcurrency = 16
)

// LogEntry is one version of a path. Its Pointer has the commit that put the version at the path.
type LogEntry struct {
	tree.Node
	// RemovalIndex, if not zero, is the commit that left the path without a file, by a deletion or a rename.
	RemovalIndex id.CommitIndex
}

// Log calls visit for each retained version that path has had up to index, newest first, whichever identities held
// the path. It fails with errkind.NotFound if there is none. It needs no ring majority.
//
// The ring knows no names, so Log reads every retained version of the directories on the path.
func (h *History) Log(ctx context.Context, request Request, index id.CommitIndex, visit func(LogEntry) error) error {
	walker := logWalker{History: h, Request: request, visit: visit}
	err := request.runStep(ctx, func(ctx context.Context) (err error) {
		walker.path, err = h.trackPath(ctx, request.Credentials, h.tree.At(index), request.Path)
		return err
	})
	walker.cursors = make([]nameCursor, len(walker.path.components))
	for err == nil && index > 0 && index >= request.OldestIndex {
		var current binding
		err = request.runStep(ctx, func(ctx context.Context) (err error) {
			current, err = walker.resolveBinding(ctx, index)
			return err
		})
		if err == nil {
			err = walker.visitBinding(ctx, current, index)
		}
		index = max(current.since.Index, 1) - 1
	}
	if err == nil {
		err = walker.flushPending(ctx)
	}
	if err == nil && !walker.hasEntries && walker.hasHiddenEntries {
		return errkind.AccessDenied.Errorf("%q: permission denied: the log of a directory needs read permission", request.Path)
	}
	if err == nil && !walker.hasEntries {
		return errkind.NotFound.Errorf("%q: no such file or directory, now or in retained history", request.Path)
	}
	return err
}

// binding is the identity, possibly zero, that a name or path has had since a commit. It may have had it before too.
type binding struct {
	identity id.Identity
	parent   id.Identity
	since    pointer.Pointer
	// isCutOff is set if the name of a directory on the path was unused.
	isCutOff bool
	// isFollowed is set if the path was unused, and identity is a directory that had another name.
	isFollowed bool
}

// nameCursor holds the bindings of one name in one directory that have been read and not yet passed, newest first.
type nameCursor []binding

// logWalker steps backward through the bindings of a path.
type logWalker struct {
	*History
	Request
	visit func(LogEntry) error

	path     trackedPath
	cursors  []nameCursor // by path component
	previous binding      // of the last step
	// pending is the oldest version of the last step, if it was committed before that step's binding began.
	pending                      tree.Node
	removalIndex                 id.CommitIndex // for the next entry
	hasEntries, hasHiddenEntries bool
	// hasDiverged is set once the path has led through another directory. Renames are followed no further then.
	hasDiverged bool
}

// resolveBinding is resolveTrackedPath for an index that need not be retained as a whole.
func (w *logWalker) resolveBinding(ctx context.Context, index id.CommitIndex) (binding, error) {
	var current binding
	err := w.enterDirectory(ctx, &current, w.path.start, index)
	for position := 0; err == nil && position < len(w.cursors); position++ {
		component, parent := w.path.components[position], current.identity
		var found binding
		if found, err = w.findBinding(ctx, &w.cursors[position], parent, component.name, index); err != nil {
			break
		}
		if current.parent, current.identity = parent, found.identity; found.since.Index > current.since.Index {
			current.since = found.since
		}
		if found.identity.IsZero() && !w.hasDiverged {
			err = w.enterDirectory(ctx, &current, component.directory, index)
			current.isFollowed = position == len(w.cursors)-1
		} else if !component.directory.IsZero() && found.identity != component.directory {
			w.hasDiverged = true
		}
		current.isCutOff = current.isCutOff || current.identity.IsZero() && found.since.Index != 0 && position < len(w.cursors)-1
	}
	return current, err
}

// enterDirectory moves current to a directory that no name leads to, if the caller could search all of its
// ancestors at index. The binding then lasts no longer than their versions do.
func (w *logWalker) enterDirectory(ctx context.Context, current *binding, directory id.Identity, index id.CommitIndex) error {
	isOwner := false
	for identity := directory; !identity.IsZero() && directory != id.RootIdentity; {
		nodes, err := w.readVersions(ctx, identity, index, 0, 1)
		if err == nil && identity != directory && (len(nodes) == 0 || nodes[0].IsPurged()) {
			var purged tree.Node
			if purged, err = w.loadPurgedDirectory(ctx, identity, index); purged.Exists() {
				nodes = []tree.Node{purged}
			} else if err == nil && isOwner { // 0.2.0 recorded no permissions.
				break
			}
		}
		if err != nil || len(nodes) == 0 {
			return err
		}
		isOwner = isOwner || identity == directory && nodes[0].Exists() && w.Credentials.IsOwnerOrRoot(nodes[0].Root)
		if nodes[0].Pointer.Index > current.since.Index {
			current.since = nodes[0].Pointer
		}
		if !nodes[0].Exists() || (identity != directory && w.Credentials.CheckAccess(nodes[0].Root, namespace.AccessExecute) != nil) {
			return nil
		}
		if identity == id.RootIdentity || w.Credentials.IsRoot() {
			break
		}
		identity = nodes[0].Root.ParentDirectory
	}
	current.identity = directory
	return nil
}

// findBinding returns what name was in directory at index. A version that the caller cannot search has no names.
func (w *logWalker) findBinding(ctx context.Context, cursor *nameCursor, directory id.Identity, name string, index id.CommitIndex) (binding, error) {
	if directory.IsZero() {
		return binding{}, nil
	}
	for ; len(*cursor) > 0; *cursor = (*cursor)[1:] {
		if first := (*cursor)[0]; first.parent == directory && first.since.Index <= index {
			return first, nil
		}
	}
	nodes, err := w.readVersions(ctx, directory, index, 0, historyPageSize)
	if err != nil || len(nodes) == 0 {
		return binding{}, err
	}
	// The path may have led through a directory that has since been moved or deleted.
	var todayErr error
	if position := slices.IndexFunc(nodes, tree.Node.Exists); position >= 0 {
		todayErr = w.checkSearchableToday(ctx, w.Credentials, nodes[position])
	}
	if todayErr != nil && !errors.Is(todayErr, errkind.AccessDenied) {
		return binding{}, todayErr
	}
	bindings := make([]binding, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for position, node := range nodes {
		bindings[position] = binding{parent: directory, since: node.Pointer}
		if todayErr == nil && w.Credentials.CheckDirectory(node, namespace.AccessExecute) == nil {
			group.Go(func() error {
				entry, _, err := w.tree.Versions.LookupEntry(ctx, node.Root.Content, name)
				bindings[position].identity = entry.Identity
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return binding{}, err
	}
	for position, found := range bindings {
		if position == len(bindings)-1 || bindings[position+1].identity != found.identity {
			*cursor = append(*cursor, found)
		}
	}
	return (*cursor)[0], nil
}

// readVersions returns up to limit retained versions of identity, from the one that was current at newestIndex back
// to the one that was current at oldestIndex.
func (h *History) readVersions(ctx context.Context, identity id.Identity, newestIndex, oldestIndex id.CommitIndex, limit int) ([]tree.Node, error) {
	pointers, err := h.tree.Ring.ReadHistory(ctx, identity, newestIndex, limit)
	if err != nil && !errors.Is(err, errkind.Expired) {
		return nil, err
	}
	var nodes []tree.Node
	var versions []id.Version
	for _, committed := range pointers {
		if nodes = append(nodes, tree.Node{Identity: identity, Pointer: committed}); !committed.Version.IsZero() {
			versions = append(versions, committed.Version)
		}
		if committed.Index <= oldestIndex {
			break
		}
	}
	roots, err := h.tree.LoadSurvivingRoots(ctx, versions)
	for position := 0; err == nil && position < len(nodes); position++ {
		if !nodes[position].Pointer.Version.IsZero() {
			if nodes[position].Root, roots = roots[0], roots[1:]; !nodes[position].Exists() {
				nodes[position].Root = version.NewPlaceholder(identity, false, id.Identity{})
			}
		}
	}
	return nodes, err
}

// visitBinding visits the versions that were committed during a binding, up to index.
func (w *logWalker) visitBinding(ctx context.Context, current binding, index id.CommitIndex) error {
	isLastOfIdentity := current.identity != w.previous.identity && w.previous.since.Index != 0
	if current.identity != w.previous.identity {
		if w.previous.identity.IsZero() {
			w.removalIndex = w.previous.since.Index
		} else if (!current.parent.IsZero() || current.isCutOff) && current.parent != w.previous.parent {
			// The pending version came to the path when its directory got its name.
			w.pending.Pointer.Index, w.pending.Pointer.UnixNano = w.previous.since.Index, w.previous.since.UnixNano
		}
		if w.previous.isFollowed && !current.identity.IsZero() {
			w.pending = tree.Node{} // It is from when the path named another directory, and has never been there.
		}
		if !current.identity.IsZero() && current.parent == w.previous.parent && w.pending.Exists() {
			if err := w.runStep(ctx, w.dropForeignPending); err != nil {
				return err
			}
		}
		if err := w.flushPending(ctx); err != nil {
			return err
		}
	}
	if w.previous = current; current.identity.IsZero() || (w.pending.Exists() && w.pending.Pointer.Index < current.since.Index) {
		return nil
	}
	for hasMore := true; hasMore && index >= current.since.Index; {
		var nodes []tree.Node
		err := w.runStep(ctx, func(ctx context.Context) (err error) {
			nodes, err = w.readVersions(ctx, current.identity, index, current.since.Index, historyPageSize)
			if err == nil && isLastOfIdentity && len(nodes) > 0 && nodes[0].Pointer.Index > current.since.Index {
				var isRetained bool
				if isRetained, err = w.hasRetainedIndex(ctx, current.identity, nodes[0].Pointer.Index, index); !isRetained {
					nodes[0].Root = nil // The ring has forgotten when the binding ended, and this version is from after that.
				}
			}
			isLastOfIdentity = false
			return err
		})
		for position := 0; err == nil && position < len(nodes); position++ {
			w.pending, index = nodes[position], nodes[position].Pointer.Index-1
			if w.pending.Pointer.Index >= current.since.Index {
				err = w.flushPending(ctx)
			}
		}
		if err != nil {
			return err
		}
		hasMore = len(nodes) == historyPageSize
	}
	return nil
}

// dropForeignPending drops the pending version if the one that took the name may have expired, and a retained tree has the pending one
// under another name.
func (w *logWalker) dropForeignPending(ctx context.Context) error {
	since := w.previous.since.Index
	if isRetained, err := w.hasRetainedIndex(ctx, w.pending.Identity, since, since); isRetained || err != nil || w.pending.Pointer.Index >= since {
		return err
	}
	isForeign, err := w.hasRetainedIndex(ctx, w.pending.Identity, w.pending.Pointer.Index, since-1)
	if isForeign {
		w.pending = tree.Node{}
	}
	return err
}

// flushPending skips a version of a directory that the caller may not list, then or today. It would show the activity there.
func (w *logWalker) flushPending(ctx context.Context) error {
	if !w.pending.Exists() {
		return nil
	}
	entry := LogEntry{w.pending, w.removalIndex}
	w.pending, w.removalIndex = tree.Node{}, 0
	if entry.IsDirectory() && !w.Credentials.IsRoot() {
		err := w.runStep(ctx, func(ctx context.Context) error { return w.checkListable(ctx, entry.Node) })
		if errors.Is(err, errkind.AccessDenied) {
			w.hasHiddenEntries = true
			return nil
		} else if err != nil {
			return err
		}
	}
	w.hasEntries = true
	return w.visit(entry)
}

func (w *logWalker) checkListable(ctx context.Context, directory tree.Node) error {
	if err := w.Credentials.CheckAccess(directory.Root, namespace.AccessRead); err != nil {
		return err
	}
	return w.namespace.CheckPastAccess(ctx, w.Credentials, namespace.NewPastEntry(nil, "", directory), namespace.AccessRead)
}
