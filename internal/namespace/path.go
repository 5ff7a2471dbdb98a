package namespace

import (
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
}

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

// Resolve is ResolveAt on the current tree.
func (n *Namespace) Resolve(ctx context.Context, credentials *Credentials, path string, followSymlink bool) (location Location, err error) {
	err = n.Tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		location, err = n.ResolveAt(ctx, snapshot, credentials, path, followSymlink)
		return err
	})
	return location, err
}

// ResolveAt walks path from the root of snapshot, checking search permission. Only the final component may be
// missing. Relative symlinks are followed, the final one only with followSymlink; an absolute one cannot be,
// because its meaning depends on the workstation.
func (n *Namespace) ResolveAt(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, path string, followSymlink bool) (Location, error) {
	if len(path) > MaxPathLength {
		return Location{}, errkind.NameTooLong.Errorf("path has %d bytes; the limit is %d", len(path), MaxPathLength)
	}
	location, err := n.walkPath(ctx, snapshot, credentials, path, followSymlink)
	if err != nil {
		return Location{}, fmt.Errorf("%q: %w", path, err)
	}
	return location, nil
}

func (n *Namespace) walkPath(ctx context.Context, snapshot *tree.Snapshot, credentials *Credentials, path string, followSymlink bool) (Location, error) {
	root, err := snapshot.Load(ctx, id.RootIdentity)
	if err != nil {
		return Location{}, err
	}
	location := Location{Node: root}
	for symlinkCount := 0; ; {
		if path = strings.TrimLeft(path, "/"); path == "" {
			return location, nil
		}
		name, rest, hasSeparator := strings.Cut(path, "/")
		directory := location.Node
		if location, err = walkName(ctx, snapshot, credentials, directory, name); err != nil {
			return Location{}, err
		}
		path = rest
		if !location.Node.Exists() {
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
		target := GetSymlinkTarget(location.Node.Root)
		if strings.HasPrefix(target, "/") {
			return Location{}, errkind.Invalid.Errorf("%q is a symlink to the absolute path %q, which only a mount can follow", name, target)
		}
		if hasSeparator {
			target += "/" + rest
		}
		path, location = target, Location{Node: directory}
	}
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
