package policy

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/policy/policypb"
)

// DescribeHolder says who has checkout, since when, and why.
func DescribeHolder(checkout *policypb.Checkout) string {
	text := fmt.Sprintf("checked out by %q on %q since %s", checkout.User, checkout.Host, time.Unix(0, checkout.UnixNano).Format("2006-01-02 15:04:05 MST"))
	if checkout.Message != "" {
		text += fmt.Sprintf(": %q", checkout.Message)
	}
	return text
}

// NewCheckedOutError returns the refusal of another user's change.
func NewCheckedOutError(checkout *policypb.Checkout) error {
	return errkind.CheckedOut.Errorf("%q is %s", checkout.Path, DescribeHolder(checkout))
}

// checkHolder fails if checkout, which may be nil, is another user's.
func checkHolder(uid uint32, checkout *policypb.Checkout) error {
	if checkout == nil || checkout.Uid == uid {
		return nil
	}
	return NewCheckedOutError(checkout)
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

// checkCheckouts sets v.fileCheckout.
func (a *admission) checkCheckouts(ctx context.Context, effect *Effect, v *verdict) (err error) {
	if len(a.table.checkouts) == 0 {
		return nil
	}
	switch before := effect.Before; {
	case effect.From != Entry{}:
		err = v.source.enter(effect.From.Name).checkSubtree(effect.UID)
	case !before.Exists():
	case before.IsDirectory():
		var own scope
		if own, err = a.findScope(ctx, before.Identity); err == nil {
			err = checkHolder(effect.UID, own.checkout)
		}
	default:
		if before.Root.ParentDirectory.IsZero() {
			v.fileCheckout = cmp.Or(a.table.layout.parentlessFiles[before.Identity], v.source.checkout)
		} else {
			v.fileCheckout, err = a.table.layout.findFileCheckout(ctx, a.enforcer.tree, before, v.source)
		}
		if err == nil {
			err = checkHolder(effect.UID, v.fileCheckout)
		}
	}
	if err != nil || effect.To == (Entry{}) {
		return err
	}
	target := v.destination.enter(effect.To.Name)
	if effect.isDirectory() && !effect.Before.Exists() { // An empty directory has none of the paths below it.
		return checkHolder(effect.UID, target.checkout)
	}
	return target.checkSubtree(effect.UID)
}

// recordFileCheckout lists a file that loses its recorded parent by a hard link, so that its other names are protected.
func (a *admission) recordFileCheckout(effect *Effect, v *verdict) {
	if len(a.table.checkouts) == 0 || effect.After == nil {
		return
	}
	checkouts, identity := []*policypb.Checkout{v.fileCheckout, nil}, effect.After.Identity
	if effect.To != (Entry{}) {
		checkouts[1] = v.destination.enter(effect.To.Name).checkout
	}
	isLinked := effect.Before.Exists() && effect.From == Entry{} || effect.After.LinkCount > 1
	if effect.To == (Entry{}) || !isLinked {
		if node := v.destination.node; node != nil && node.hasCheckedOutChild {
			a.fileCheckouts = setValue(a.fileCheckouts, identity, cmp.Or(checkouts...))
		}
		return
	}
	for _, checkout := range checkouts {
		if checkout == nil || a.table.layout.parentlessFiles[identity] == checkout {
			continue
		}
		path := string(checkout.Path)
		edited := a.edit.checkouts[path]
		if edited == nil {
			edited = proto.CloneOf(checkout)
			a.edit.SetCheckout(path, edited)
		}
		edited.ParentlessFiles = append(edited.ParentlessFiles, identity[:]...)
	}
}
