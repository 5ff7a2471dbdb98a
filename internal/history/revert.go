package history

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// Revert undoes the commit at index in one transaction, and ignores request.Path. It fails with errkind.Stale if one of the commit's
// paths no longer has the content and attributes that the commit left there. current is the present commit index.
func (h *History) Revert(ctx context.Context, request Request, index, current id.CommitIndex) (result bulk.Result, changeCount int, err error) {
	r := &reversion{History: h, Request: request, index: index, current: h.tree.AtCurrent(current), message: fmt.Sprint("Revert @", index)}
	if err = r.readChanges(ctx); err != nil {
		return result, 0, err
	}
	isDone := false
	if !slices.ContainsFunc(r.changes, func(change changefeed.Change) bool { return change.Kind != changefeed.Renamed }) {
		err = request.runStep(ctx, func(ctx context.Context) (err error) {
			result.Index, isDone, err = r.renameBack(ctx)
			return err
		})
	}
	if err == nil && !isDone {
		result, err = r.restorePaths(ctx)
	}
	return result, len(r.changes), err
}

// reversion is one call of Revert.
type reversion struct {
	*History
	Request
	index   id.CommitIndex
	current *tree.Snapshot
	message string
	changes []changefeed.Change

	// isChanged has the paths of changes, and their ancestors.
	isChanged map[string]bool
	// directories has, by depth, the current nodes at the paths of the directories that the comparison has entered.
	directories []tree.Node
	// comparedNodes are the current nodes whose attributes were compared with the commit's.
	comparedNodes []tree.Node
	// isCompared has the paths that the comparison has visited.
	isCompared map[string]bool
}

func (r *reversion) listChanges(ctx context.Context, credentials *namespace.Credentials) (all []changefeed.Change, err error) {
	request := changefeed.Request{Credentials: credentials, Path: "/", After: changefeed.Cursor{Index: r.index - 1}, Until: r.index,
		Newest: r.current.GetIndex(), StepTimeout: r.StepTimeout}
	err = changefeed.Read(ctx, r.namespace, request, func(changes []changefeed.Change, _ changefeed.Cursor) error {
		all = append(all, changes...)
		return nil
	})
	return all, err
}

// readChanges sets changes. It refuses a commit that the caller cannot see whole, or that combines the operations of several users.
func (r *reversion) readChanges(ctx context.Context) (err error) {
	if r.changes, err = r.listChanges(ctx, r.Credentials); err != nil {
		return err
	}
	if len(r.changes) == 0 {
		return errkind.NotFound.Errorf("@%d changed no file or directory that you may list; `pumalo changes PATH --since WHEN` shows the commits of a path", r.index)
	}
	all := r.changes
	if !r.Credentials.IsRoot() {
		if all, err = r.listChanges(ctx, &namespace.Credentials{}); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(all, r.changes, func(first, second changefeed.Change) bool { return first.Kind == second.Kind }) {
		return errkind.AccessDenied.Errorf("permission denied: @%d also changed paths that you may not list; `pumalo restore PATH --at @%d` undoes it for one path", r.index, r.index-1)
	}
	if slices.ContainsFunc(all, func(change changefeed.Change) bool { return change.Author.User != all[0].Author.User }) {
		return errkind.Invalid.Errorf("@%d combines concurrent changes of several users to one directory; `pumalo restore PATH --at @%d` undoes it for one path", r.index, r.index-1)
	}
	return nil
}

func (r *reversion) newStaleError(changedPath string, current tree.Node) error {
	if !current.Exists() {
		return errkind.Stale.Errorf("%q was removed or renamed after @%d, so nothing was reverted", changedPath, r.index)
	}
	return errkind.Stale.Errorf("%q was changed after @%d, last by @%d, so nothing was reverted", changedPath, r.index, current.Pointer.Index)
}

// checkUnchanged fails unless current can stand for committed, which the commit left at changedPath. So a later commit that has
// itself been reverted is no obstacle. The entries and attributes of a directory do not count.
func (r *reversion) checkUnchanged(ctx context.Context, changedPath string, committed, current tree.Node) error {
	isSame := committed.Exists() == current.Exists() && committed.IsDirectory() == current.IsDirectory()
	var err error
	if isSame && committed.Exists() && !committed.IsDirectory() && committed.Pointer.Version != current.Pointer.Version {
		// A comparison would disclose the content of a file that the caller cannot read.
		if isSame = r.Credentials.CanObtainReadAccess(current.Root) && committed.Root.HasSameAttributes(current.Root); isSame {
			isSame, err = r.tree.Versions.HasSameContent(ctx, committed.Root, current.Root)
		}
	}
	if err == nil && !isSame {
		return r.newStaleError(changedPath, current)
	}
	return err
}

// renameBack undoes a commit of renames by renames, which keeps identities, and later work in a directory. It reports false if
// one has replaced something.
func (r *reversion) renameBack(ctx context.Context) (index id.CommitIndex, isDone bool, err error) {
	sources, targets := make([]namespace.Location, len(r.changes)), make([]namespace.Location, len(r.changes))
	for position, change := range r.changes {
		replaced, err := r.namespace.ResolveAt(ctx, r.tree.At(r.index-1), r.Credentials, change.Path, false)
		if replaced.Node.Exists() || isPathError(err) {
			return 0, false, nil
		}
		if err == nil {
			sources[position], err = r.namespace.ResolveAt(ctx, r.tree.At(r.index), r.Credentials, change.Path, false)
		}
		if err == nil {
			targets[position], err = r.namespace.ResolveAt(ctx, r.tree.At(r.index-1), r.Credentials, change.OldPath, false)
		}
		if err != nil {
			return 0, false, err
		}
	}
	_, commit, err := r.namespace.Update(ctx, r.Credentials, func(change *namespace.Change) error {
		change.SetMessage(r.message)
		for position, renamed := range r.changes {
			source, err := r.lookUpAgain(ctx, change, sources[position], renamed.Path, sources[position].Node)
			if err != nil {
				return err
			}
			target, err := r.lookUpAgain(ctx, change, targets[position], renamed.OldPath, tree.Node{})
			if err == nil {
				err = change.Rename(ctx, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameNoReplace)
			}
			if err != nil {
				return fmt.Errorf("%q: %w", renamed.Path, err)
			}
		}
		return nil
	})
	return commit.Index, true, err
}

// lookUpAgain returns the current state of the name of past, which must still have expected.
func (r *reversion) lookUpAgain(ctx context.Context, change *namespace.Change, past namespace.Location, pastPath string, expected tree.Node) (namespace.Location, error) {
	current, err := change.LookupEntry(ctx, namespace.Entry{Directory: past.Parent.Identity, Name: past.Name})
	switch {
	case errkind.Of(err) == errkind.NotFound:
		return current, r.newStaleError(path.Dir(pastPath), tree.Node{})
	case err != nil:
		return current, err
	case expected.IsDirectory() && current.Node.Identity != expected.Identity:
		return current, r.newStaleError(pastPath, current.Node)
	}
	return current, r.checkUnchanged(ctx, pastPath, expected, current.Node)
}

// findTop sets isChanged, and Path to the lowest directory that contains every change. It returns the current path of that.
func (r *reversion) findTop(ctx context.Context) (currentPath string, err error) {
	r.isChanged, r.isCompared, r.Path = map[string]bool{}, map[string]bool{}, path.Dir(r.changes[0].Path)
	var identities []id.Identity
	for _, change := range r.changes {
		for _, changedPath := range []string{change.Path, change.OldPath} {
			for ancestor := changedPath; ancestor != "" && !r.isChanged[ancestor]; ancestor = path.Dir(ancestor) {
				r.isChanged[ancestor] = true
			}
			for changedPath != "" && r.Path != "/" && !strings.HasPrefix(changedPath, r.Path+"/") {
				r.Path = path.Dir(r.Path)
			}
		}
		identities = append(identities, change.Identity)
	}
	top, err := r.namespace.ResolveAt(ctx, r.tree.At(r.index), r.Credentials, r.Path, false)
	if err != nil {
		return "", err
	}
	nodes, err := r.current.LoadSurviving(ctx, append(identities, top.Node.Identity)) // one batch, instead of a request for each lookup
	if err != nil {
		return "", err
	}
	if r.directories = []tree.Node{nodes[len(identities)]}; !r.directories[0].Exists() {
		return "", r.newStaleError(r.Path, tree.Node{})
	}
	return r.current.FindPath(ctx, top.Node.Identity)
}

// restorePaths restores the differences between the commit's two trees, onto the current one.
func (r *reversion) restorePaths(ctx context.Context) (result bulk.Result, err error) {
	var currentPath string
	var delta *changefeed.Delta
	err = r.runStep(ctx, func(ctx context.Context) (err error) {
		if currentPath, err = r.findTop(ctx); err == nil {
			delta, err = changefeed.ReadDelta(ctx, r.tree, r.index-1, r.index)
		}
		return err
	})
	if err != nil {
		return result, err
	}
	restore := &restoration{History: r.History, Request: r.Request, isAtomic: true, linkPaths: map[id.Identity]string{},
		RestoreOptions: RestoreOptions{Current: r.index, Source: r.index - 1, OnCommit: func(committed bulk.Result) error {
			result = committed
			return nil
		}},
		batch: bulk.Batch{Namespace: r.namespace, Credentials: r.Credentials, Path: currentPath, SourceIndex: r.index - 1, Message: r.message, Check: r.checkAttributes}}
	err = r.Diff(ctx, r.Request, r.index, r.index-1, Visitor{GetDelta: func() *changefeed.Delta { return delta }, Leave: restore.leaveDirectory,
		Enter: func(pair *Pair) error {
			rebased := *pair
			if err := r.runStep(ctx, func(ctx context.Context) error { return r.rebasePair(ctx, &rebased) }); err != nil {
				return err
			}
			return restore.enterPair(ctx, &rebased)
		}})
	if err == nil {
		err = restore.commitBatch(ctx)
	}
	return result, err
}

// rebasePair replaces pair.From, which is in the commit's tree, by the current node at its path.
func (r *reversion) rebasePair(ctx context.Context, pair *Pair) (err error) {
	pairPath, current := path.Join(r.Path, pair.Path), r.directories[0]
	isKept := pair.From.IsDirectory() && pair.From.Identity == pair.To.Identity
	if isKept && !r.isChanged[pairPath] {
		return fs.SkipDir
	}
	if pair.Depth > 0 {
		// A pair with the path of an earlier one adds a directory in place of a file, or the reverse.
		if current = (tree.Node{}); r.directories[pair.Depth-1].Exists() && !r.isCompared[pairPath] {
			current, err = r.current.Lookup(ctx, r.directories[pair.Depth-1], pair.Name)
		}
	}
	if err == nil {
		err = r.checkUnchanged(ctx, pairPath, pair.From, current)
	}
	if err != nil {
		return err
	}
	if r.directories, r.isCompared[pairPath] = append(r.directories[:pair.Depth], current), true; pair.From.IsDirectory() {
		if pair.To.Exists() && pair.From.Root.HasSameAttributes(pair.To.Root) {
			pair.To = current // The directory keeps its later attributes.
		} else if !pair.From.Root.HasSameAttributes(current.Root) {
			return r.newStaleError(pairPath, current)
		}
	}
	if pair.From = current; current.Exists() {
		r.comparedNodes = append(r.comparedNodes, current)
	}
	return nil
}

// checkAttributes refuses a concurrent change of attributes. The batch itself refuses one of content.
func (r *reversion) checkAttributes(ctx context.Context, change *namespace.Change) error {
	for _, compared := range r.comparedNodes {
		current, err := change.Load(ctx, compared.Identity)
		if err != nil {
			return err
		}
		if !current.Exists() || !current.Root.HasSameAttributes(compared.Root) {
			return errkind.Stale.Errorf("a file or directory of @%d was changed during the revert, so nothing was reverted", r.index)
		}
	}
	return nil
}
