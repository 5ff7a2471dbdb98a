package namespace

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Limits on names and paths, as on Linux.
const (
	MaxNameLength   = 255
	MaxPathLength   = 4096
	maxSymlinkCount = 40
)

// ControlDirectoryName is reserved in the root directory, where the mount shows history under it.
const ControlDirectoryName = ".pumalo"

// Location is where a path leads.
type Location struct {
	// Parent and Name are the directory entry. Parent does not exist if the path is the root, or ends in "." or "..".
	Parent tree.Node
	Name   string
	// Node does not exist if Parent has no entry with that name.
	Node tree.Node
	// Past is set by ResolvePast.
	Past *PastEntry
}

// ControlPathError ends a walk that enters the control directory, which is in no tree.
type ControlPathError struct {
	// Path is the rest of the walk, from the root.
	Path  string
	cause error
}

func (e *ControlPathError) Error() string { return e.cause.Error() }

// Unwrap returns the error for a caller that does not continue at Path.
func (e *ControlPathError) Unwrap() error { return e.cause }

// CheckName fails unless name can be an entry of directory.
func CheckName(directory id.Identity, name string) error {
	switch {
	case len(name) > MaxNameLength:
		return errkind.NameTooLong.Errorf("name has %d bytes; the limit is %d", len(name), MaxNameLength)
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return errkind.Invalid.Errorf("%q is not a valid file name", name)
	case directory == id.RootIdentity && name == ControlDirectoryName:
		return errkind.ReadOnly.Errorf("the name %s is reserved in the root directory", name)
	}
	return nil
}

// Resolve is ResolveAt on the current tree. Of the result's Parent only the permissions and the entry of Name are current.
func (n *Namespace) Resolve(ctx context.Context, credentials *Credentials, path string, followSymlink bool) (location Location, err error) {
	read := func(snapshot *tree.Snapshot) (err error) {
		if len(credentials.PathConditions) > 0 {
			location, err = n.ResolveAt(ctx, snapshot, credentials, path, followSymlink)
			return err
		}
		walk := &pathWalk{Namespace: n, snapshot: snapshot, credentials: credentials}
		if location, err = walk.resolvePath(ctx, path, followSymlink); err == nil {
			walk.limitToSteps(location.Node)
		}
		return err
	}
	if err = n.Tree.Read(ctx, read); err == nil && !location.Node.Exists() && n.RecallForLookup(ctx, location.Parent) {
		err = n.Tree.Read(ctx, read)
	}
	return location, err
}

// ResolveAt walks path from the root of snapshot, checking search permission. Only the final component may be
// missing. Symlinks are followed, the final one only with followSymlink. An absolute one must lead into this peer's
// mount, and continues at the root of snapshot.
func (n *Namespace) ResolveAt(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, path string, followSymlink bool) (Location, error) {
	if err := n.checkPathConditions(ctx, snapshot, credentials, path); err != nil {
		return Location{}, err
	}
	return (&pathWalk{Namespace: n, snapshot: snapshot, credentials: credentials}).resolvePath(ctx, path, followSymlink)
}

// ResolvePast is ResolveAt for a past tree. It also needs today's search permission on each directory that it searches,
// and today's permission for access to the result.
func (n *Namespace) ResolvePast(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, path string, followSymlink bool, access Access) (Location, error) {
	walk := &pathWalk{Namespace: n, snapshot: snapshot, credentials: credentials, isPast: true}
	location, walkErr := walk.resolvePath(ctx, path, followSymlink)
	if credentials.IsRoot() {
		return location, walkErr
	}
	// A denial takes precedence over walkErr, which would disclose what a directory contained.
	accesses, err := n.GetPastAccess(ctx, credentials, append(walk.searched, location.Past)...)
	for index := 0; err == nil && index < len(walk.searched); index++ {
		err = accesses[index].Check(AccessExecute)
	}
	if err == nil && location.Node.Exists() {
		err = accesses[len(walk.searched)].Check(access)
	}
	if err != nil {
		return Location{}, fmt.Errorf("%q: %w", path, err)
	}
	return location, walkErr
}

type pathWalk struct {
	*Namespace
	snapshot    *tree.Snapshot
	credentials *Credentials
	// isPast sets Location.Past, and lists the searched directories.
	isPast   bool
	searched []*PastEntry
	// steps has the directory and name of each step of a walk that is not in the past.
	steps []Location
}

// limitToSteps lets the leases on parts of the directories that the walk has searched confirm it. result needs its pointer.
func (w *pathWalk) limitToSteps(result tree.Node) {
	for _, step := range w.steps {
		if step.Parent.Identity != result.Identity {
			w.LimitToLookup(w.snapshot, step.Parent, step.Name)
		}
	}
}

// LimitToLookup is Snapshot.LimitToNames. One of several writers of directory takes no lease, because it looks up the names that
// it is about to change, and the owner would have to wait for the revocations.
func (n *Namespace) LimitToLookup(snapshot *tree.Snapshot, directory tree.Node, name string) {
	if n.IsContended(directory.Identity) {
		snapshot.LimitToUnleasedName(directory, name)
	} else {
		snapshot.LimitToNames(directory, name)
	}
}

func (w *pathWalk) resolvePath(ctx context.Context, path string, followSymlink bool) (Location, error) {
	if len(path) > MaxPathLength {
		return Location{}, errkind.NameTooLong.Errorf("path has %d bytes; the limit is %d", len(path), MaxPathLength)
	}
	location, err := w.walkPath(ctx, path, followSymlink)
	if err != nil {
		return Location{}, fmt.Errorf("%q: %w", path, err)
	}
	return location, nil
}

func (w *pathWalk) walkPath(ctx context.Context, path string, followSymlink bool) (Location, error) {
	rootNode, err := w.snapshot.Load(ctx, id.RootIdentity)
	if err != nil {
		return Location{}, err
	}
	root := Location{Node: rootNode}
	if w.isPast {
		root.Past = NewPastEntry(nil, "", rootNode)
	}
	for location, symlinkCount := root, 0; ; {
		if path = strings.TrimLeft(path, "/"); path == "" {
			return location, nil
		}
		name, rest, hasSeparator := strings.Cut(path, "/")
		directory := Location{Node: location.Node, Past: location.Past}
		if location, err = w.enterName(ctx, directory, name); err != nil {
			return Location{}, err
		}
		path = rest
		if !location.Node.Exists() {
			if directory.Node.Identity == id.RootIdentity && name == ControlDirectoryName && strings.Trim(rest, "/") != "" {
				return Location{}, &ControlPathError{Path: "/" + name + "/" + strings.TrimLeft(rest, "/"), cause: errkind.NotFound}
			}
			continue
		}
		if location.Node.Root.Kind != version.KindSymlink || (!hasSeparator && !followSymlink) {
			if hasSeparator && !location.Node.IsDirectory() {
				return Location{}, errkind.NotDirectory
			}
			continue
		}
		if symlinkCount++; symlinkCount > maxSymlinkCount {
			return Location{}, errkind.SymlinkLoop
		}
		if w.credentials.isProtectedSymlink(directory.Node, location.Node) && protectsSymlinks() {
			return Location{}, errkind.AccessDenied
		}
		target := GetSymlinkTarget(location.Node.Root)
		if strings.HasPrefix(target, "/") {
			treePath, isInTree := w.FindTreePath(target)
			if !isInTree {
				err := errkind.Invalid.Errorf("%q is a symlink to %q, which is not in the tree at this peer's mount point", name, target)
				if !strings.HasPrefix(treePath, "/"+ControlDirectoryName+"/") {
					return Location{}, err
				} else if hasSeparator {
					treePath += "/" + rest
				}
				return Location{}, &ControlPathError{Path: treePath, cause: err}
			}
			target, directory = treePath, root
		}
		if hasSeparator {
			target += "/" + rest
		}
		path, location = target, directory
	}
}

func (w *pathWalk) enterName(ctx context.Context, directory Location, name string) (Location, error) {
	location, err := walkName(ctx, w.snapshot, w.credentials, directory.Node, name)
	if !w.isPast {
		w.steps = append(w.steps, Location{Parent: directory.Node, Name: name})
		return location, err
	}
	if directory.Node.IsDirectory() {
		w.searched = append(w.searched, directory.Past)
	}
	switch name {
	case ".":
		location.Past = directory.Past
	case "..":
		location.Past = cmp.Or(directory.Past.Parent, directory.Past)
	default:
		location.Past = NewPastEntry(directory.Past, name, location.Node)
	}
	return location, err
}

func walkName(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, directory tree.Node, name string) (Location, error) {
	if err := credentials.CheckDirectory(directory, AccessExecute); err != nil {
		return Location{}, err
	}
	switch {
	case name == ".":
		return Location{Node: directory}, nil
	case name == "..":
		parent, err := snapshot.Load(ctx, directory.Root.ParentDirectory)
		return Location{Node: parent}, err
	case len(name) > MaxNameLength:
		return Location{}, errkind.NameTooLong
	}
	node, err := snapshot.Lookup(ctx, directory, name)
	return Location{Parent: directory, Name: name, Node: node}, err
}

// GetSymlinkTarget returns the target of a symlink, which is always stored inline.
func GetSymlinkTarget(root *version.Root) string {
	target, _ := root.Content.GetInline()
	return string(target)
}
