package namespace

import (
	"context"
	"errors"
	"path"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

// FindCanonicalPath returns the absolute form of treePath without symlinks, "." and "..". Any number of its last
// components may be missing. snapshot must be from At or Pin.
func (n *Namespace) FindCanonicalPath(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, treePath string, followSymlink bool) (string, error) {
	treePath = strings.TrimRight(treePath, "/")
	location, err := n.ResolveAt(ctx, snapshot, credentials, treePath, followSymlink)
	if parentPath, name := path.Split(treePath); errors.Is(err, errkind.NotFound) && name != "." && name != ".." {
		parentPath, err = n.FindCanonicalPath(ctx, snapshot, credentials, parentPath, true)
		return path.Join(parentPath, name), err
	}
	switch {
	case err != nil:
		return "", err
	case !location.Parent.Exists():
		return snapshot.FindPath(ctx, location.Node.Identity)
	}
	parentPath, err := snapshot.FindPath(ctx, location.Parent.Identity)
	return path.Join(parentPath, location.Name), err
}
