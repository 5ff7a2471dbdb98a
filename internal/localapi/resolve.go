package localapi

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

var errVersionHasNoTree = errkind.NotDirectory.Errorf("a version ID names one version and not the tree below it; give a path and a time")

// splitControlPath returns what follows /.pumalo/ in path, if path is in that directory.
func splitControlPath(path string) (rest string, isControlPath bool) {
	name, rest, _ := strings.Cut(strings.TrimLeft(path, "/"), "/")
	return rest, name == namespace.ControlDirectoryName
}

// expandControlPath rewrites a target under /.pumalo/at/WHEN or /.pumalo/versions, as the mount interprets them.
func expandControlPath(target *localapipb.Target) (*localapipb.Target, error) {
	rest, isControlPath := splitControlPath(string(target.GetPath()))
	if !isControlPath {
		return target, nil
	}
	directory, rest, _ := strings.Cut(rest, "/")
	name, rest, _ := strings.Cut(rest, "/")
	switch {
	case len(target.When) > 0:
		return nil, errkind.Invalid.Errorf("the path already selects a time or version, so it cannot be read at %q", target.When)
	case !filepath.IsLocal("./" + rest):
		return nil, errkind.Invalid.Errorf("%q leaves a past tree by \"..\"; give an absolute path", target.Path)
	case directory == "at" && name != "":
		return &localapipb.Target{Path: []byte("/" + rest), When: []byte(name), NoFollow: target.NoFollow}, nil
	case directory == "versions" && name != "" && rest == "":
		versionID, err := id.ParseVersion(name)
		return &localapipb.Target{Version: versionID[:]}, err
	}
	return nil, errkind.NotFound.Errorf("expected /%[1]s/at/WHEN/PATH or /%[1]s/versions/VERSION", namespace.ControlDirectoryName)
}

// followControlLink reports whether walkErr says that a symlink in the current tree leads target into /.pumalo. It then sets
// the path of target to that destination.
func followControlLink(target *localapipb.Target, walkErr error) bool {
	link, isLink := errors.AsType[*namespace.ControlPathError](walkErr)
	if !isLink || len(target.When) > 0 {
		return false
	}
	target.Path = []byte(link.Path)
	return true
}

// resolveTarget returns the existing node that target names. It checks search permission on a path, and read
// permission on a version ID, which bypasses every directory. A past node also needs today's permission for access.
// It may modify target, as followControlLink does.
func (s *Server) resolveTarget(ctx context.Context, caller *rpc.Caller, target *localapipb.Target, access namespace.Access) (namespace.Location, error) {
	target, err := expandControlPath(target)
	if err != nil {
		return namespace.Location{}, err
	}
	credentials := s.getCredentials(ctx, caller)
	switch {
	case len(target.GetVersion()) > 0:
		node, err := s.loadVersion(ctx, credentials, target.Version)
		if err == nil {
			err = s.checkVersionAccess(ctx, credentials, node)
		}
		return namespace.Location{Node: node}, err
	case len(target.GetWhen()) > 0:
		_, location, err := s.pinTarget(ctx, caller, target, access)
		return location, err
	}
	location, err := s.Namespace.Resolve(ctx, credentials, string(target.GetPath()), !target.GetNoFollow())
	if followControlLink(target, err) {
		return s.resolveTarget(ctx, caller, target, access)
	}
	return requireExisting(location, err)
}

// pinTarget is resolveTarget for reads of many nodes, which must all come from the returned snapshot.
func (s *Server) pinTarget(ctx context.Context, caller *rpc.Caller, target *localapipb.Target, access namespace.Access) (*tree.Snapshot, namespace.Location, error) {
	target, err := expandControlPath(target)
	var snapshot *tree.Snapshot
	switch {
	case err != nil:
	case len(target.GetVersion()) > 0:
		err = errVersionHasNoTree
	default:
		snapshot, err = s.openSnapshot(ctx, string(target.GetWhen()))
	}
	if err == nil {
		err = s.Namespace.CheckPathConditions(ctx, s.getCredentials(ctx, caller), string(target.GetPath()))
	}
	if err != nil {
		return nil, namespace.Location{}, err
	}
	location, err := requireExisting(s.Namespace.ResolvePast(ctx, snapshot, s.getCredentials(ctx, caller), string(target.GetPath()), !target.GetNoFollow(), access))
	if followControlLink(target, err) {
		return s.pinTarget(ctx, caller, target, access)
	}
	return snapshot, location, err
}

// openSnapshot takes an empty when for the current tree.
func (s *Server) openSnapshot(ctx context.Context, when string) (*tree.Snapshot, error) {
	if when == "" {
		return s.Namespace.Tree.Pin(ctx)
	}
	return s.Namespace.Tree.OpenResolved(s.ResolveWhen(ctx, when))
}

func requireExisting(location namespace.Location, err error) (namespace.Location, error) {
	if err == nil && !location.Node.Exists() {
		err = errkind.NotFound
	}
	return location, err
}

// loadVersion returns a version by its ID if its own mode lets credentials read it. It needs no ring.
func (s *Server) loadVersion(ctx context.Context, credentials *namespace.Credentials, field []byte) (tree.Node, error) {
	hash, err := id.HashFromBytes(field)
	if err != nil {
		return tree.Node{}, err
	}
	if hash.IsZero() { // the result of hideVersion
		return tree.Node{}, errkind.AccessDenied
	}
	root, err := s.Namespace.Tree.Versions.LoadRoot(ctx, id.Version(hash))
	switch errkind.Of(err) {
	case errkind.None:
		node := tree.Node{Identity: root.Identity, Pointer: pointer.Pointer{Version: id.Version(hash)}, Root: root}
		return node, credentials.CheckAccess(root, namespace.AccessRead)
	case errkind.NotFound:
		err = errkind.NotFound.Errorf("no reachable peer has this version: it is mistyped or past retention, or all of its copies are lost")
	case errkind.Unavailable: // also the result for a nonexistent version while any peer is absent
		err = errkind.Unavailable.Errorf("this version is mistyped, past retention or unreachable: %w", err)
	}
	return tree.Node{}, err
}

// checkVersionAccess applies today's permissions of its identity to a version that was found by its ID.
func (s *Server) checkVersionAccess(ctx context.Context, credentials *namespace.Credentials, node tree.Node) error {
	return s.Namespace.CheckPastAccess(ctx, credentials, namespace.NewPastEntry(nil, "", node), namespace.AccessRead)
}

// resolveWritable returns the location of path in the current tree, whose last component may be missing.
func (s *Server) resolveWritable(ctx context.Context, caller *rpc.Caller, path []byte, followSymlink bool) (namespace.Location, error) {
	if err := checkWritablePath(path); err != nil {
		return namespace.Location{}, err
	}
	return s.Namespace.Resolve(ctx, s.getCredentials(ctx, caller), string(path), followSymlink)
}

func checkWritablePath(path []byte) error {
	if _, isControlPath := splitControlPath(string(path)); isControlPath {
		return errkind.ReadOnly.Errorf("history and pinned mounts are read-only")
	}
	return nil
}

// resolveEntry is resolveWritable for an operation on the directory entry itself.
func (s *Server) resolveEntry(ctx context.Context, caller *rpc.Caller, path []byte) (namespace.Location, error) {
	// Without its trailing slashes, a path to a symbolic link names the link and never its target.
	location, err := s.resolveWritable(ctx, caller, []byte(strings.TrimRight(string(path), "/")), false)
	if err == nil && !location.Parent.Exists() {
		err = errkind.Invalid.Errorf(`the tree's root, "." and ".." cannot be removed or renamed`)
	}
	return location, err
}

func getEntry(location namespace.Location) namespace.Entry {
	return namespace.Entry{Directory: location.Parent.Identity, Name: location.Name}
}
