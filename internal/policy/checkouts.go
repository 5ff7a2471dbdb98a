package policy

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
)

// A checkout holds every file that has a name at or below its path. No change gives a file a second user's checkout.

// checkHolder fails if one of checkouts, which may be nil, is another user's.
func checkHolder(uid uint32, checkouts ...*policypb.Checkout) error {
	for _, checkout := range checkouts {
		if checkout != nil && checkout.Uid != uid {
			return NewCheckedOutError(checkout)
		}
	}
	return nil
}

// checkSubtree fails if another user has checked out the path of s, or anything below it.
func (s scope) checkSubtree(uid uint32) error {
	if err := checkHolder(uid, s.checkout); err != nil || s.node == nil {
		return err
	}
	for _, checkout := range s.node.below {
		if err := checkHolder(uid, checkout); err != nil {
			return err
		}
	}
	return nil
}

// checkFile fails if another user's checkout has any name of file.
func (l *layout) checkFile(ctx context.Context, source *tree.Tree, uid uint32, file tree.Node) error {
	p := placement{directories: location.GetDirectories(file.Root)}
	err := p.findScopes(ctx, func(ctx context.Context, directory id.Identity) (scope, error) {
		return l.findScope(ctx, source, directory)
	})
	if err == nil {
		p.nameCheckouts, err = l.findNameCheckouts(ctx, source, file, &p)
	}
	if err != nil {
		return err
	}
	return l.checkPlacement(ctx, source, uid, file, &p)
}

// checkPlacement is checkFile for a file whose placement is known.
func (l *layout) checkPlacement(ctx context.Context, source *tree.Tree, uid uint32, file tree.Node, p *placement) error {
	if err := checkHolder(uid, p.listCheckouts()...); err != nil || location.IsComplete(file.Root) {
		return err
	}
	return l.checkUnrecordedNames(ctx, source, uid, file)
}

// checkCheckouts sets the nameCheckouts of v.after, and v.listings.
func (a *admission) checkCheckouts(ctx context.Context, effect *Effect, v *verdict) (err error) {
	if len(a.table.checkouts) == 0 {
		return nil
	}
	source, target := v.before.enter(effect.From), v.after.enter(effect.To)
	if err := source.checkSubtree(effect.UID); err != nil {
		return err
	}
	if effect.isDirectory() {
		return a.checkDirectory(ctx, effect, v, source, target)
	}
	if err := target.checkSubtree(effect.UID); err != nil {
		return err
	}
	if effect.hasOtherNames() {
		var isDrafted bool
		if v.before.nameCheckouts, isDrafted = a.nameCheckouts[effect.Before.Identity]; !isDrafted {
			v.before.nameCheckouts, err = a.table.layout.findNameCheckouts(ctx, a.enforcer.tree, effect.Before, &v.before)
		}
		// Another user may remove or rename a name outside the checkout, as a save by rename does.
		if err == nil && (!effect.losesName() || target.checkout != nil) {
			err = a.table.layout.checkPlacement(ctx, a.enforcer.tree, effect.UID, effect.Before, &v.before)
		}
		v.after.nameCheckouts = slices.DeleteFunc(slices.Clone(v.before.nameCheckouts), func(held *policypb.Checkout) bool {
			return held == source.getOwnCheckout()
		})
	}
	if own := target.getOwnCheckout(); own != nil {
		v.after.nameCheckouts = append(v.after.nameCheckouts, own)
	}
	if effect.gainsName() && effect.hasOtherNames() && len(effect.After.Links) == 0 && !a.enforcer.tree.RecordsLinks() {
		for _, checkout := range v.after.listCheckouts() {
			v.listings = append(v.listings, listing{checkout, []id.Identity{effect.After.Identity}})
		}
	}
	return err
}

// checkDirectory takes the scopes of the entries that a directory loses and gains.
func (a *admission) checkDirectory(ctx context.Context, effect *Effect, v *verdict, source, target scope) error {
	switch {
	case !effect.Before.Exists(): // An empty directory has none of the paths below it.
		return checkHolder(effect.UID, target.checkout)
	case !effect.losesName():
		own, err := a.findScope(ctx, effect.Before.Identity)
		if err != nil {
			return err
		}
		return checkHolder(effect.UID, own.checkout)
	}
	if err := target.checkSubtree(effect.UID); err != nil {
		return err
	}
	return a.checkMovedNode(ctx, effect.UID, v, effect.Before, target, source.checkout)
}

// checkMovedNode examines the files that a move brings under a checkout, when node gets the path of target. The checkout
// known, which may be nil, has them already.
func (a *admission) checkMovedNode(ctx context.Context, uid uint32, v *verdict, node tree.Node, target scope, known *policypb.Checkout,
) error {
	entersCheckout := target.checkout != nil && target.checkout != known
	var children map[string]*pathNode // The user's checkouts can be nested.
	if target.node != nil && node.IsDirectory() {
		children = target.node.children
	}
	switch {
	case !node.Exists(), !entersCheckout && len(children) == 0:
		return nil
	case a.isSent: // The transaction has no condition on these nodes.
		return tree.ErrRetry
	case entersCheckout:
		files, err := ScanFiles(ctx, &conditionLister{source: a.enforcer.tree, change: a.change}, node)
		if err != nil {
			return err
		}
		v.listings = append(v.listings, listing{target.checkout, files.unrecorded})
		if err := a.enforcer.CheckFiles(ctx, a.table, uid, files); err != nil {
			return err
		}
	}
	for name := range children {
		child, err := a.change.Lookup(ctx, node, name)
		if err == nil {
			err = a.checkMovedNode(ctx, uid, v, child, target.enter(name), target.checkout)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maxConditionCount leaves room in a transaction for an exchange.
const maxConditionCount = 50_000

// conditionLister makes the first maxConditionCount nodes that it lists conditions of change, so that a concurrent link or
// move among them repeats the scan.
type conditionLister struct {
	source    *tree.Tree
	change    *tree.Change
	nodeCount int
	snapshot  *tree.Snapshot
}

func (l *conditionLister) List(ctx context.Context, directory tree.Node, after string, limit int) (children []tree.Child, err error) {
	if l.nodeCount < maxConditionCount {
		children, err = l.change.List(ctx, directory, after, limit)
		l.nodeCount += len(children)
		return children, err
	}
	if l.snapshot == nil {
		if l.snapshot, err = l.source.Pin(ctx); err != nil {
			return nil, err
		}
	}
	if directory, err = l.snapshot.Load(ctx, directory.Identity); err != nil || !directory.Exists() {
		return nil, err
	}
	return l.snapshot.List(ctx, directory, after, limit)
}
