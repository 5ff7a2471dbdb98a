package namespace

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

// PathCondition requires Path to name the file or directory with InodeNumber. A caller derives its relative paths from
// the kernel's cached name of its working directory, which a rename on another workstation does not update.
type PathCondition struct {
	Path        string
	InodeNumber uint64
}

func (c PathCondition) appliesTo(path string) bool { return strings.HasPrefix(path+"/", c.Path+"/") }

// checkPathConditions fails with errkind.Stale if path starts with that of a condition which snapshot does not meet.
func (n *Namespace) checkPathConditions(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, path string) error {
	for _, condition := range credentials.PathConditions {
		if !condition.appliesTo(path) {
			continue
		}
		location, err := (&pathWalk{Namespace: n, snapshot: snapshot, credentials: credentials}).walkPath(ctx, condition.Path, true)
		if err != nil && !errors.Is(err, errkind.NotFound) && !errors.Is(err, errkind.NotDirectory) {
			return fmt.Errorf("%q: %w", condition.Path, err)
		}
		if location.Node.Identity.InodeNumber() != condition.InodeNumber {
			return errkind.Stale.Errorf("the working directory or bind mount is no longer at %q: it was renamed, replaced or removed; "+
				"change to it again, or give a path from the tree's root", condition.Path)
		}
	}
	return nil
}

// CheckPathConditions applies the conditions of credentials to path in the newest known tree. ResolveAt does that itself, and
// ResolvePast does not.
func (n *Namespace) CheckPathConditions(ctx context.Context, credentials *Credentials, path string) error {
	if len(credentials.PathConditions) == 0 {
		return nil
	}
	return n.readNewestTree(ctx, func(ctx context.Context, newest newestTree) error {
		if newest.current != nil {
			return n.checkPathConditions(ctx, newest.current, credentials, path)
		}
		return n.checkPathConditions(ctx, n.Tree.AtCurrent(newest.lastKnownIndex), credentials, path)
	})
}
