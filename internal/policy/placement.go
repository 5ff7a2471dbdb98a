package policy

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

// placement is what applies to a file or directory through all of its names.
type placement struct {
	directories []id.Identity
	scopes      []scope // of directories
	// quotas is the union of those of scopes. It is immutable.
	quotas []id.Identity
	// nameCheckouts are the checkouts of exactly the names of a file.
	nameCheckouts []*policypb.Checkout
}

// findScopes sets scopes and quotas.
func (p *placement) findScopes(ctx context.Context, findScope func(context.Context, id.Identity) (scope, error)) (err error) {
	p.scopes = make([]scope, len(p.directories))
	for index, directory := range p.directories {
		if p.scopes[index], err = findScope(ctx, directory); err != nil {
			return err
		}
		if p.quotas == nil {
			p.quotas = slices.Clip(p.scopes[index].quotas)
		}
		for _, quota := range p.scopes[index].quotas {
			p.quotas = appendMissing(p.quotas, quota)
		}
	}
	return nil
}

// enter returns the scope of entry, which is zero or in one of the directories.
func (p *placement) enter(entry Entry) scope {
	if index := slices.Index(p.directories, entry.Directory); index >= 0 {
		return p.scopes[index].enter(entry.Name)
	}
	return scope{}
}

// listCheckouts returns the checkouts that hold the file, possibly with repetitions.
func (p *placement) listCheckouts() []*policypb.Checkout {
	checkouts := slices.Clip(p.nameCheckouts)
	for _, s := range p.scopes {
		if s.checkout != nil {
			checkouts = append(checkouts, s.checkout)
		}
	}
	return checkouts
}

func (p *placement) hasCheckedOutSibling() bool {
	return slices.ContainsFunc(p.scopes, scope.hasCheckedOutChild)
}

// findNameCheckouts returns the nameCheckouts of p, which has the scopes of file. The result is immutable.
func (l *layout) findNameCheckouts(ctx context.Context, source *tree.Tree, file tree.Node, p *placement) ([]*policypb.Checkout, error) {
	if !p.hasCheckedOutSibling() {
		return nil, nil
	}
	checkouts, isCached := l.files.GetIfPresent(file.Pointer.Version)
	if isCached {
		return checkouts, nil
	}
	err := source.Read(ctx, func(snapshot *tree.Snapshot) error {
		checkouts = nil
		for index, s := range p.scopes {
			if !s.hasCheckedOutChild() {
				continue
			}
			names, err := findNames(ctx, source, snapshot, p.directories[index], s.node, file.Identity)
			if err != nil {
				return err
			}
			for _, name := range names {
				if checkout := s.enter(name).getOwnCheckout(); checkout != nil {
					checkouts = append(checkouts, checkout)
				}
			}
		}
		return nil
	})
	if err == nil && !file.Pointer.Version.IsZero() {
		l.files.Set(file.Pointer.Version, checkouts)
	}
	return checkouts, err
}
