package location

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Every snapshot that this file takes must be from Tree.At or Tree.Pin, and the files must be nodes of that snapshot.

// Name is one directory entry of a file.
type Name struct {
	File, Directory id.Identity
	// Path is absolute.
	Path string
}

// FindNames returns every name of files. It reads their recorded directories. For an incomplete record it then searches
// the subtrees of likelyDirectories, and last the whole tree, until it has found as many names as the file has links.
func FindNames(ctx context.Context, snapshot *tree.Snapshot, files []tree.Node, likelyDirectories ...id.Identity) ([]Name, error) {
	s := newNameSearch(snapshot, files)
	if err := s.run(ctx, files, append(slices.Clip(likelyDirectories), id.RootIdentity)); err != nil {
		return nil, err
	}
	directoryPaths := map[id.Identity]string{}
	for index, name := range s.names {
		directoryPath, isKnown := directoryPaths[name.Directory]
		if !isKnown {
			var err error
			if directoryPath, err = snapshot.FindPath(ctx, name.Directory); err != nil {
				return nil, err
			}
			directoryPaths[name.Directory] = directoryPath
		}
		s.names[index].Path = path.Join(directoryPath, name.Path)
	}
	return s.names, nil
}

// NameCounts says how many of a file's names are in a subtree, and how many are not.
type NameCounts struct{ Inside, Outside uint32 }

// CountNames divides the names of each of files by the subtree of directory, which need not exist in snapshot. It reads
// only ancestors or, if a record is incomplete, that subtree: never the whole tree.
func CountNames(ctx context.Context, snapshot *tree.Snapshot, files []tree.Node, directory id.Identity) (map[id.Identity]NameCounts, error) {
	insideCounts := map[id.Identity]uint32{}
	var incomplete []tree.Node
	for _, file := range files {
		if _, isRepeated := insideCounts[file.Identity]; isRepeated {
			continue
		}
		if insideCounts[file.Identity] = 0; !IsComplete(file.Root) {
			incomplete = append(incomplete, file)
			continue
		}
		for _, link := range getLinks(file.Root) {
			if isInside, err := IsWithin(ctx, snapshot, link.Directory, directory); err != nil {
				return nil, err
			} else if isInside {
				insideCounts[file.Identity] += link.NameCount
			}
		}
	}
	s := newNameSearch(snapshot, incomplete)
	if err := s.run(ctx, nil, []id.Identity{directory}); err != nil {
		return nil, err
	}
	for _, name := range s.names {
		insideCounts[name.File]++
	}
	counts := make(map[id.Identity]NameCounts, len(files))
	for _, file := range files {
		inside := insideCounts[file.Identity]
		counts[file.Identity] = NameCounts{Inside: inside, Outside: getNameCount(file.Root) - inside}
	}
	return counts, nil
}

// getNameCount differs from LinkCount for a directory, whose link count includes its subdirectories.
func getNameCount(root *version.Root) uint32 {
	if root.Kind == version.KindDirectory {
		return 1
	}
	return root.LinkCount
}

// IsWithin reports whether directory is ancestor, or below it.
func IsWithin(ctx context.Context, snapshot *tree.Snapshot, directory, ancestor id.Identity) (bool, error) {
	for directory != ancestor && directory != id.RootIdentity {
		node, err := snapshot.Load(ctx, directory)
		if err != nil || !node.IsDirectory() {
			return false, err
		}
		directory = node.Root.ParentDirectory
	}
	return directory == ancestor, nil
}

// nameSearch finds the directory entries of some files. The Path of each of names is only the entry's name.
type nameSearch struct {
	snapshot *tree.Snapshot
	// missingCounts has the number of each file's names that are not in names yet.
	missingCounts map[id.Identity]uint32
	names         []Name
	// hasSearchedSubtree has an entry for each directory that has been read.
	hasSearchedSubtree map[id.Identity]bool
}

func newNameSearch(snapshot *tree.Snapshot, files []tree.Node) *nameSearch {
	s := &nameSearch{snapshot: snapshot, missingCounts: map[id.Identity]uint32{}, hasSearchedSubtree: map[id.Identity]bool{}}
	for _, file := range files {
		s.missingCounts[file.Identity] = getNameCount(file.Root)
	}
	return s
}

// run reads the recorded directories of files, and then subtrees, until no name is missing.
func (s *nameSearch) run(ctx context.Context, files []tree.Node, subtrees []id.Identity) (err error) {
	for _, file := range files {
		for _, link := range getLinks(file.Root) {
			if err == nil {
				err = s.searchDirectory(ctx, link.Directory, false)
			}
		}
	}
	for index := 0; err == nil && index < len(subtrees); index++ {
		err = s.searchDirectory(ctx, subtrees[index], true)
	}
	if errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

func (s *nameSearch) searchDirectory(ctx context.Context, identity id.Identity, isRecursive bool) error {
	hasSearchedSubtree, wasRead := s.hasSearchedSubtree[identity]
	if len(s.missingCounts) == 0 {
		return fs.SkipAll
	} else if hasSearchedSubtree || wasRead && !isRecursive {
		return nil
	}
	s.hasSearchedSubtree[identity] = isRecursive
	directory, err := s.snapshot.Load(ctx, identity)
	if err != nil || !directory.IsDirectory() {
		return err
	}
	return s.snapshot.VisitEntries(ctx, directory, func(entry version.Entry) error {
		if s.missingCounts[entry.Identity] > 0 && !wasRead {
			s.names = append(s.names, Name{File: entry.Identity, Directory: identity, Path: entry.Name})
			if s.missingCounts[entry.Identity]--; s.missingCounts[entry.Identity] == 0 {
				delete(s.missingCounts, entry.Identity)
			}
		}
		if entry.Kind == version.KindDirectory && isRecursive {
			return s.searchDirectory(ctx, entry.Identity, true)
		}
		return nil
	})
}
