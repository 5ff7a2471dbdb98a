package purge

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// name is a directory entry.
type name struct {
	directory, identity id.Identity
	path                string
}

var errAllFound = errors.New("every name was found")

// nameSearch finds the directory entries of some files.
type nameSearch struct {
	snapshot *tree.Snapshot
	// missingCounts has the number of each file's names that are not in names yet.
	missingCounts map[id.Identity]uint32
	names         []name
	isSearched    map[id.Identity]bool
}

// findNames returns every name of files in snapshot. It searches their recorded directories and likelyDirectory, and then
// the whole tree if a hard link or a file from before format level 2 is elsewhere.
func (p *Purger) findNames(ctx context.Context, snapshot *tree.Snapshot, files []tree.Node, likelyDirectory string) ([]name, error) {
	s := nameSearch{snapshot: snapshot, missingCounts: map[id.Identity]uint32{}, isSearched: map[id.Identity]bool{}}
	var directories []id.Identity
	for _, file := range files {
		if s.missingCounts[file.Identity] = file.Root.LinkCount; !file.Root.ParentDirectory.IsZero() {
			directories = append(directories, file.Root.ParentDirectory)
		}
	}
	if likely, _ := p.Namespace.ResolveAt(ctx, snapshot, superuser, likelyDirectory, true); likely.Node.IsDirectory() {
		directories = append(directories, likely.Node.Identity)
	}
	var err error
	for index := 0; err == nil && index < len(directories); index++ {
		err = s.searchDirectory(ctx, directories[index], false)
	}
	if err == nil {
		err = s.searchDirectory(ctx, id.RootIdentity, true)
	}
	if errors.Is(err, errAllFound) {
		err = nil
	}
	return s.names, err
}

func (s *nameSearch) searchDirectory(ctx context.Context, identity id.Identity, isRecursive bool) error {
	wasSearched := s.isSearched[identity]
	if len(s.missingCounts) == 0 {
		return errAllFound
	} else if wasSearched && !isRecursive {
		return nil
	}
	if !isRecursive {
		s.isSearched[identity] = true
	}
	directory, err := s.snapshot.Load(ctx, identity)
	if err != nil || !directory.IsDirectory() {
		return err
	}
	var directoryPath string
	return s.snapshot.VisitEntries(ctx, directory, func(entry version.Entry) (err error) {
		if entry.Kind == version.KindDirectory && isRecursive {
			return s.searchDirectory(ctx, entry.Identity, true)
		}
		if s.missingCounts[entry.Identity] == 0 || wasSearched {
			return nil
		}
		if s.missingCounts[entry.Identity]--; s.missingCounts[entry.Identity] == 0 {
			delete(s.missingCounts, entry.Identity)
		}
		if directoryPath == "" {
			directoryPath, err = s.snapshot.FindPath(ctx, identity)
		}
		s.names = append(s.names, name{identity, entry.Identity, path.Join(directoryPath, entry.Name)})
		return err
	})
}

// describeSharingFiles gives each version the path that its file has, or had last. It leaves out a path that it cannot find.
func (p *Purger) describeSharingFiles(ctx context.Context, versions map[id.Identity]id.Version) (files []*purgepb.SharingFile) {
	paths := map[id.Identity]string{}
	if snapshot, err := p.pinTree(ctx); err == nil {
		var current []tree.Node
		for identity := range versions {
			if node, _ := snapshot.Load(ctx, identity); node.Exists() {
				current = append(current, node)
			} else {
				paths[identity], _ = p.findFormerPath(ctx, snapshot.GetIndex(), identity)
			}
		}
		names, _ := p.findNames(ctx, snapshot, current, "/")
		for _, found := range names {
			paths[found.identity] = found.path
		}
	}
	for identity, shared := range versions {
		files = append(files, &purgepb.SharingFile{Path: []byte(paths[identity]), Version: shared[:]})
	}
	slices.SortFunc(files, func(a, b *purgepb.SharingFile) int { return bytes.Compare(a.Path, b.Path) })
	return files
}

// findFormerPath returns the path that a deleted file had just before its deletion.
func (p *Purger) findFormerPath(ctx context.Context, index id.CommitIndex, identity id.Identity) (string, error) {
	pointers, err := p.tree.Ring.ReadHistory(ctx, identity, index, 1)
	if err != nil || len(pointers) == 0 {
		return "", errors.Join(err, errkind.NotFound)
	}
	formerPath, err := p.tree.At(pointers[0].Index-1).FindPath(ctx, identity)
	if err != nil {
		return "", err
	}
	return formerPath, nil
}
