package purge

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// A save by rename gives a file a new identity. If that one moves out of a directory, the directory's purge covers the
// earlier identities and keeps their conflicts. This file finds such successors, and package namespace records them.

// findKeptSuccessor returns the first kept file that has replaced file, through any number of saves by rename, or zero.
// It starts at the names of file that are that of conflict, if it has had any.
func (s *subtree) findKeptSuccessor(file id.Identity, conflict namespace.StoredConflict) id.Identity {
	baseName := path.Base(conflict.Path)
	if s.byIdentity[file] == nil {
		if s.targets.covers(conflict.Path) {
			return id.Identity{}
		}
		return s.findKeptHolders()[fileName{file, baseName}]
	}
	pending := slices.DeleteFunc(slices.Clone(s.byIdentity[file].names), func(name *insideName) bool { return path.Base(name.path) != baseName })
	if len(pending) == 0 {
		pending = slices.Clone(s.byIdentity[file].names)
	}
	for isVisited := map[*insideName]bool{}; len(pending) > 0; pending = pending[1:] {
		name := pending[0]
		if isVisited[name] {
			continue
		}
		if isVisited[name] = true; s.isSuccessor(name, conflict.Index) {
			return name.member.identity
		}
		pending = append(pending, s.listNextNames(name)...)
	}
	return id.Identity{}
}

// isSuccessor reports whether the purge keeps the holder of name, and that can be a save of a file with a conflict at index.
func (s *subtree) isSuccessor(name *insideName, index id.CommitIndex) bool {
	return !s.isCovered[name.member.identity] && (!name.member.wasOutsideBefore(index) || name.hasPassedThrough())
}

// hasPassedThrough reports whether n was the only name of its holder at first, and that has had a path outside since, as
// after a save through a temporary file in another directory.
func (n *insideName) hasPassedThrough() bool {
	position := slices.IndexFunc(n.member.revisions, func(known revision) bool { return known.Index <= n.first })
	return position >= 0 && n.member.revisions[position].nameCount == 1 && n.member.outsideSince >= n.end
}

// listNextNames returns the later names of the holder of name, and those of the files that took its path. Each begins after name.
func (s *subtree) listNextNames(name *insideName) (next []*insideName) {
	for _, later := range name.member.names {
		if later.first > name.first {
			next = append(next, later)
		}
	}
	for _, heldPath := range []string{name.path, policy.GetOriginalName(name.path)} {
		if holder := s.findNextHolder(heldPath, name.first); holder != nil {
			next = append(next, holder)
		}
	}
	return next
}

// listFileSuccessors returns the result of findKeptSuccessor for a later conflict at each name of each covered file, unless
// that is zero.
func (s *subtree) listFileSuccessors() (listed []namespace.FileSuccessor) {
	successors := map[*insideName]id.Identity{}
	for _, name := range slices.SortedFunc(slices.Values(s.names), func(a, b *insideName) int { return cmp.Compare(b.first, a.first) }) {
		file := name.member.identity
		if name.member.isDirectory {
			continue
		} else if s.isSuccessor(name, s.getAllIndexes().end) {
			successors[name] = file
			continue
		}
		var successor id.Identity
		for _, next := range s.listNextNames(name) {
			successor = cmp.Or(successor, successors[next])
		}
		if successors[name] = successor; s.isCovered[file] && !successor.IsZero() {
			listed = append(listed, namespace.NewFileSuccessor(file, path.Base(name.path), successor))
		}
	}
	for name, holder := range s.findKeptHolders() {
		if s.byIdentity[name.file] == nil {
			listed = append(listed, namespace.NewFileSuccessor(name.file, name.name, holder))
		}
	}
	return listed
}

// wasOutsideBefore reports whether m existed at index, and had its first name outside.
func (m *member) wasOutsideBefore(index id.CommitIndex) bool {
	first := m.revisions[len(m.revisions)-1].Index
	return first < index && !slices.ContainsFunc(m.names, func(name *insideName) bool { return name.first <= first })
}

// fileName is the last component of a path that a file has had.
type fileName struct {
	file id.Identity
	name string
}

// findKeptHolders is for the purge of a file, which may be a backup. It returns the first kept file that has taken each name
// from a covered file in one of its directories.
func (s *subtree) findKeptHolders() map[fileName]id.Identity {
	if s.keptHolders != nil {
		return s.keptHolders
	}
	s.keptHolders = map[fileName]id.Identity{}
	directories := map[id.Identity]bool{}
	for file := range s.targets.filePaths {
		for _, directory := range s.lineages[file].directories {
			directories[directory] = true
		}
	}
	for directory := range directories {
		laterHolders := map[string]id.Identity{}
		for _, entry := range s.lineages[directory].entries { // newest first
			if entry.Kind != version.KindFile {
				continue
			} else if !s.isCovered[entry.Identity] {
				laterHolders[entry.Name] = entry.Identity
			} else if holder, isTaken := laterHolders[entry.Name]; isTaken {
				s.keptHolders[fileName{entry.Identity, entry.Name}] = holder
			}
		}
	}
	return s.keptHolders
}

// findNextHolder returns the first name that a file received at heldPath after index, or nil.
func (s *subtree) findNextHolder(heldPath string, index id.CommitIndex) *insideName {
	if s.fileNamesByPath == nil {
		s.fileNamesByPath = map[string][]*insideName{}
		for _, name := range slices.SortedFunc(slices.Values(s.names), func(a, b *insideName) int { return cmp.Compare(a.first, b.first) }) {
			if !name.member.isDirectory {
				s.fileNamesByPath[name.path] = append(s.fileNamesByPath[name.path], name)
			}
		}
	}
	names := s.fileNamesByPath[heldPath]
	position, _ := slices.BinarySearchFunc(names, index+1, func(name *insideName, first id.CommitIndex) int { return cmp.Compare(name.first, first) })
	if position == len(names) {
		return nil
	}
	return names[position]
}

// writeSuccessors records the successor of each conflict for as long as the conflict can last.
func (p *Purger) writeSuccessors(ctx context.Context, hold *retention.Hold, successors map[id.Version]id.Identity) error {
	for conflicts := range slices.Chunk(slices.Collect(maps.Keys(successors)), entriesPerChunk) {
		timeToLive, err := p.Namespace.GetRetention(ctx)
		if err != nil {
			return err
		}
		var writes []pointer.RecordWrite
		for _, conflict := range conflicts {
			writes = append(writes, namespace.NewConflictSuccessorWrite(conflict, successors[conflict], timeToLive))
		}
		if _, err := hold.Renew(ctx, writes...); err != nil {
			return err
		}
	}
	return nil
}
