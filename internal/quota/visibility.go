package quota

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

// listAccess lets a user see the names and sizes in a directory.
const listAccess = namespace.AccessRead | namespace.AccessExecute

// directoryUsage is the usage of a directory without that of its subdirectories and of link groups.
type directoryUsage struct {
	users          userUsages
	subdirectories []id.Identity
}

// splitSubtree returns the usage of top and of each directory below it, and that of their link groups.
func (l *ledger) splitSubtree(top id.Identity) (parts map[id.Identity]directoryUsage, shared []charge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accounts[top] == nil {
		return nil, nil
	}
	children := map[*account][]id.Identity{}
	for directory, child := range l.accounts {
		children[child.parent] = append(children[child.parent], directory)
	}
	parts = map[id.Identity]directoryUsage{}
	for pending := []id.Identity{top}; len(pending) > 0; pending = pending[1:] {
		split := l.accounts[pending[0]]
		part := directoryUsage{slices.Clone(split.users), children[split]}
		for _, child := range part.subdirectories {
			part.users.addAll(l.accounts[child].users, -1)
		}
		parts[pending[0]], pending = part, append(pending, part.subdirectories...)
	}
	for group := range l.accounts[top].groups {
		for _, usage := range group.users {
			shared = append(shared, charge{group.directories, usage})
		}
	}
	return parts, shared
}

// selectVisible returns the subtree of reader.Top in source, without the directories that reader may not list and all below
// them. A deleted directory has its last permissions. It reads one root block for each directory that it considers.
func (a *accountant) selectVisible(ctx context.Context, source *ledger, reader *quotapb.Reader) (*ledger, error) {
	top, err := id.IdentityFromBytes(reader.Top)
	if err != nil {
		return nil, err
	}
	history, err := a.newCurrentReader(ctx)
	if err != nil {
		return nil, err
	}
	credentials := &namespace.Credentials{UID: reader.Uid, GID: reader.Gid, Groups: reader.Groups}
	parts, shared := source.splitSubtree(top)
	visible, isVisible := newLedger(source.index), map[id.Identity]bool{}
	var pending []id.Identity
	addDirectory := func(directory id.Identity) {
		for _, usage := range parts[directory].users {
			visible.addCharge(charge{[]id.Identity{directory}, usage}, version.Origin{}, 0)
		}
		for _, child := range parts[directory].subdirectories {
			visible.setParent(child, directory, source.index)
		}
		isVisible[directory], pending = true, append(pending, parts[directory].subdirectories...)
	}
	for addDirectory(top); len(pending) > 0; {
		chunk := pending[:min(len(pending), entriesPerChunk)]
		areListable, err := checkListable(ctx, history, credentials, chunk)
		if err != nil {
			return nil, err
		}
		pending = pending[len(chunk):]
		for position, directory := range chunk {
			if areListable[position] {
				addDirectory(directory)
			}
		}
	}
	for _, linked := range shared {
		linked.directories = sliceutil.Filter(linked.directories, func(directory id.Identity) bool { return isVisible[directory] })
		visible.addCharge(linked, version.Origin{}, 0)
	}
	return visible, nil
}

func checkListable(ctx context.Context, history *retention.HistoryReader, credentials *namespace.Credentials, directories []id.Identity,
) ([]bool, error) {
	pointers, err := history.ReadPointers(ctx, directories)
	if err != nil {
		return nil, err
	}
	roots, err := history.LoadRoots(ctx, pointers)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(countConcurrency)
	for position, directory := range directories {
		if roots[position] == nil {
			group.Go(func() (err error) {
				roots[position], err = history.ReadNewestRoot(ctx, directory)
				return err
			})
		}
	}
	err = group.Wait()
	return sliceutil.Map(roots, func(root *version.Root) bool {
		return root != nil && credentials.CheckAccess(root.GetPastRoot(), listAccess) == nil
	}), err
}
