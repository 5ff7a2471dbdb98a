package fsck

import (
	"context"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	concurrentDirectoryCount = 32
	entriesPerPage           = 4096
	// maxHardLinkPaths bounds the paths that are kept in case a link count turns out to be wrong.
	maxHardLinkPaths = 100_000
)

// checkTree walks the directories level by level, and compares their entries with c.nodes.
func (c *check) checkTree(ctx context.Context) error {
	root := pendingDirectory{subject: subject{identity: id.RootIdentity, path: "/"}, parent: id.RootIdentity}
	c.countName(root.identity, "", "/")
	for level := []pendingDirectory{root}; len(level) > 0; {
		children := make([][]pendingDirectory, len(level))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentDirectoryCount)
		for index, directory := range level {
			group.Go(func() (err error) {
				children[index], err = c.checkDirectory(ctx, directory)
				return c.reportUnreadable(directory.subject, err)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		level = slices.Concat(children...)
	}
	c.checkNameCounts()
	return nil
}

type pendingDirectory struct {
	subject
	parent id.Identity
}

// reportUnreadable turns an unreadable block into a problem, and returns any other error.
func (c *check) reportUnreadable(target subject, err error) error {
	if retention.IsUnreadable(err) {
		c.addProblem(unreadableEntry, target, "%v", err)
	} else if err != nil {
		return fmt.Errorf("check %q: %w", target.path, err)
	}
	return nil
}

// loadRoot returns the current root of identity, or nil if it has no version.
func (c *check) loadRoot(ctx context.Context, identity id.Identity) (*version.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	pointers, err := c.Ring.ReadAt(ctx, c.index, []id.Identity{identity})
	if err != nil || pointers[0].Version.IsZero() {
		return nil, err
	}
	if c.missingRoots[pointers[0].Version] { // Only checkVersions writes it.
		return nil, errkind.Corrupt.Errorf("the root block of version %s is %w", pointers[0].Version, retention.ErrMissing)
	}
	root, err := c.versions.LoadRoot(ctx, pointers[0].Version)
	if errkind.Of(err) == errkind.NotFound { // also for a block that is not a root
		return nil, errkind.Corrupt.Errorf("%w", err)
	}
	if err == nil && root.Identity != identity {
		return nil, errkind.Corrupt.Errorf("version %s belongs to identity %s, expected %s", pointers[0].Version, root.Identity, identity)
	}
	return root, err
}

// checkDirectory returns the subdirectories to check next, also those that it found before an error.
func (c *check) checkDirectory(ctx context.Context, directory pendingDirectory) (children []pendingDirectory, err error) {
	root, err := c.loadRoot(ctx, directory.identity)
	if err != nil || root == nil { // The root directory has no version until its first change.
		return nil, err
	}
	if root.ParentDirectory != directory.parent {
		c.addProblem(wrongParent, directory.subject, "the parent directory is %s, expected %s", root.ParentDirectory, directory.parent)
	}
	expectedLinkCount := uint32(2)
	for after, hasMore := "", true; hasMore; {
		entries, err := c.versions.ListEntries(ctx, root.Content, after, entriesPerPage)
		if err != nil {
			return children, err
		}
		for _, entry := range entries {
			after = entry.Name
			if entry.Kind == version.KindDirectory {
				expectedLinkCount++
			}
			target, err := c.checkEntry(ctx, directory.path, entry)
			if err != nil {
				return children, err
			}
			if target.kind == version.KindDirectory && target.nameCount == 1 {
				children = append(children, pendingDirectory{getEntrySubject(directory.path, entry), directory.identity})
			}
		}
		hasMore = len(entries) == entriesPerPage
	}
	if root.LinkCount != expectedLinkCount {
		c.addProblem(wrongLinkCount, directory.subject, "the link count is %d, expected %d", root.LinkCount, expectedLinkCount)
	}
	return children, nil
}

func getEntrySubject(directoryPath string, entry version.Entry) subject {
	return subject{identity: entry.Identity, path: path.Join(directoryPath, entry.Name)}
}

// checkEntry returns the node that entry names, or the zero node.
func (c *check) checkEntry(ctx context.Context, directoryPath string, entry version.Entry) (node, error) {
	target, exists := c.countName(entry.Identity, directoryPath, entry.Name)
	if exists {
		if target.kind != entry.Kind {
			c.addProblem(wrongKind, getEntrySubject(directoryPath, entry), "the entry has kind %s, and its version has kind %s", entry.Kind, target.kind)
		}
		return target, nil
	}
	entrySubject := getEntrySubject(directoryPath, entry)
	root, err := c.loadRoot(ctx, entry.Identity)
	if root != nil {
		c.addProblem(notRetained, entrySubject, "the current version is not among the readable retained versions")
	} else if err == nil {
		c.addProblem(danglingEntry, entrySubject, "the entry names identity %s, which has no version", entry.Identity)
	}
	return node{}, c.reportUnreadable(entrySubject, err)
}

// countName records one name of identity, and returns its node if it has one.
func (c *check) countName(identity id.Identity, directoryPath, name string) (node, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index, exists := slices.BinarySearchFunc(c.nodes, identity, compareIdentity)
	if !exists {
		return node{}, false
	}
	target := &c.nodes[index]
	target.nameCount++
	isHardLink := target.nameCount > 1 || target.kind != version.KindDirectory && target.linkCount != 1
	if _, hasProblem := c.paths[identity]; hasProblem || isHardLink && len(c.paths) < maxHardLinkPaths {
		c.paths[identity] = path.Join(directoryPath, name)
	}
	return *target, true
}

func (c *check) checkNameCounts() {
	for _, n := range c.nodes {
		expectedNameCount := n.linkCount
		if n.kind == version.KindDirectory {
			expectedNameCount = 1
			c.report.DirectoryCount++
		} else {
			c.report.FileCount++
		}
		if n.nameCount == 0 {
			c.addProblem(unreachable, subject{identity: n.identity}, "%s %s is in no reachable directory", n.kind, n.identity)
		} else if n.nameCount != expectedNameCount {
			c.addProblem(wrongLinkCount, subject{identity: n.identity}, "the %s has %d names, expected %d", n.kind, n.nameCount, expectedNameCount)
		}
	}
}
