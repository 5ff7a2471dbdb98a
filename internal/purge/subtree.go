package purge

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

// A tombstone hides the whole history of an identity. So the purge of a directory covers only the identities whose every
// name, in every retained tree, is at or below its path. The others lose just their current names there.

// member is an identity that has had a name at or below the purged path.
type member struct {
	*lineage
	names []*insideName
	// outsideSince is zero, or starts the last interval in which the member also had a path outside.
	outsideSince id.CommitIndex
	// isPermanent is set for a directory with a quota, and for its ancestors. Those are only emptied.
	isPermanent bool
}

// insideName is a path that a member had throughout an interval.
type insideName struct {
	interval
	member    *member
	parent    *insideName // nil for the purged path itself
	directory id.Identity
	path      string
}

func (n *insideName) hasAncestor(matches func(*member) bool) bool {
	return n != nil && (matches(n.member) || n.parent.hasAncestor(matches))
}

// isKept also holds for what was in a directory that has moved out since, because `pumalo log` follows that rename.
func (m *member) isKept() bool {
	return m.outsideSince != 0 || slices.ContainsFunc(m.names, func(name *insideName) bool {
		return name.parent.hasAncestor(func(ancestor *member) bool { return ancestor.outsideSince >= name.end })
	})
}

func (m *member) getLastPath() string {
	return slices.MaxFunc(m.names, func(a, b *insideName) int { return cmp.Compare(a.end, b.end) }).path
}

// subtree is what has been at or below the purged path while that was a directory.
type subtree struct {
	*planner
	byIdentity map[id.Identity]*member
	// In names, a directory follows its entries.
	names []*insideName
	// fileNamesByPath has the names of files in the order of their first index. It is built on demand.
	fileNamesByPath map[string][]*insideName
	// keptHolders is the result of findKeptHolders, or nil before its first call.
	keptHolders map[fileName]id.Identity
}

// addSubtree plans the purge of the directories that have had the path.
func (b *planner) addSubtree(ctx context.Context) error {
	s := &subtree{planner: b, byIdentity: map[id.Identity]*member{}}
	b.subtree = s
	if err := b.loadLineages(ctx, map[id.Identity]bool{id.RootIdentity: true}); err != nil {
		return err
	}
	if err := s.addEntries(ctx, b.lineages[id.RootIdentity], "/", b.getAllIndexes(), nil); err != nil {
		return err
	}
	for unchecked := slices.Collect(maps.Values(s.byIdentity)); len(unchecked) > 0; {
		err := s.findOutsidePaths(ctx, unchecked)
		if err == nil {
			unchecked, err = s.addEarlierEntries(ctx, unchecked)
		}
		if err != nil {
			return err
		}
	}
	for _, name := range s.names {
		if name.end != b.getAllIndexes().end {
			continue
		}
		if name.member.isPermanent = name.member.isPermanent || slices.Contains(b.permanent, name.member.identity); !name.member.isPermanent {
			b.removals = append(b.removals, location.Name{File: name.member.identity, Directory: name.directory, Path: name.path})
		} else if name.parent != nil {
			name.parent.member.isPermanent = true
		}
		if name.parent == nil && !name.member.isPermanent {
			b.report.Paths = append(b.report.Paths, []byte(name.path))
		}
	}
	s.coverMembers()
	return s.addFormerPathsOfTargets(ctx)
}

// addEntries follows the entries that directory had during an interval: toward the purged path while parent is nil, and then all.
func (s *subtree) addEntries(ctx context.Context, directory *lineage, directoryPath string, during interval, parent *insideName) error {
	var entries []pastEntry
	isDirectory := map[id.Identity]bool{}
	for _, entry := range directory.entries {
		shared, isOverlapping := entry.intersect(during)
		if isOverlapping && (parent != nil || entry.Kind == version.KindDirectory && isWithin(s.targets.path, path.Join(directoryPath, entry.Name))) {
			entries, isDirectory[entry.Identity] = append(entries, pastEntry{entry.Entry, shared}), entry.Kind == version.KindDirectory
		}
	}
	err := s.loadLineages(ctx, isDirectory)
	for index := 0; err == nil && index < len(entries); index++ {
		entry := entries[index]
		child, entryPath := s.lineages[entry.Identity], path.Join(directoryPath, entry.Name)
		switch {
		case len(child.revisions) == 0: // It has been purged.
		case parent == nil && entryPath != s.targets.path:
			err = s.addEntries(ctx, child, entryPath, entry.interval, nil)
		case parent.hasAncestor(func(ancestor *member) bool { return ancestor.lineage == child }): // only between retained indexes
		default:
			if s.byIdentity[entry.Identity] == nil {
				s.byIdentity[entry.Identity] = &member{lineage: child}
			}
			name := &insideName{entry.interval, s.byIdentity[entry.Identity], parent, directory.identity, entryPath}
			err = s.addEntries(ctx, child, entryPath, entry.interval, name)
			name.member.names, s.names = append(name.member.names, name), append(s.names, name)
		}
	}
	return err
}

// addEarlierEntries returns new members: what the directories among checked had while they were below the path of an earlier
// purge. That one kept it because its directory had moved out, and after this one no directory would lead to it.
func (s *subtree) addEarlierEntries(ctx context.Context, checked []*member) (added []*member, err error) {
	var names []*insideName
	for _, directory := range checked {
		if len(directory.entries) == 0 || directory.isKept() || len(directory.listUnexplainedIntervals(s.getAllIndexes())) == 0 {
			continue
		}
		isDirectory := map[id.Identity]bool{}
		for _, entry := range directory.entries {
			isDirectory[entry.Identity] = entry.Kind == version.KindDirectory
		}
		if err := s.loadLineages(ctx, isDirectory); err != nil {
			return nil, err
		}
		for _, entry := range directory.entries {
			if child := s.lineages[entry.Identity]; s.byIdentity[entry.Identity] == nil && len(child.revisions) > 0 {
				// The interval is empty, so all of the member's paths are checked.
				name := &insideName{member: &member{lineage: child}, path: path.Join(directory.getLastPath(), entry.Name)}
				name.member.names, s.byIdentity[entry.Identity] = []*insideName{name}, name.member
				names, added = append(names, name), append(added, name.member)
			}
		}
	}
	s.names = append(names, s.names...)
	return added, nil
}

// coverMembers takes each member at its last name, so its tombstone precedes those of the directories that lead to that.
func (s *subtree) coverMembers() {
	for _, name := range s.names {
		switch m := name.member; {
		case name != m.names[len(m.names)-1] || m.isPermanent || s.isCovered[m.identity]:
		case m.isKept():
			s.keptPaths, s.keepsDeletedMember = append(s.keptPaths, m.getLastPath()), s.keepsDeletedMember || !m.isAlive()
		default:
			s.addLineage(m.lineage, m.getLastPath())
		}
	}
}

// listFormerAncestors returns the records of the covered directories that have had one below them that this plan does not cover.
// That one stays, or an earlier purge has removed it and may have kept what it had.
func (s *subtree) listFormerAncestors() (records []pointer.RecordWrite) {
	isAncestor := map[id.Identity]bool{}
	var visit func(directory id.Identity) bool
	visit = func(directory id.Identity) bool {
		if result, isVisited := isAncestor[directory]; isVisited || !s.isCovered[directory] {
			return result || !isVisited
		}
		isAncestor[directory] = false
		if slices.ContainsFunc(s.lineages[directory].entries, func(entry pastEntry) bool { return entry.Kind == version.KindDirectory && visit(entry.Identity) }) {
			isAncestor[directory], records = true, append(records, s.lineages[directory].permissions.NewWrite(directory))
		}
		return isAncestor[directory]
	}
	for identity, m := range s.byIdentity {
		if m.isDirectory {
			visit(identity)
		}
	}
	return records
}

// addFormerPathsOfTargets names each directory that `pumalo log` shows for the path, but that an ancestor's rename has
// never brought there.
func (s *subtree) addFormerPathsOfTargets(ctx context.Context) error {
	for _, identity := range s.targets.directories {
		if s.byIdentity[identity] == nil {
			if formerPath := s.findLastPath(ctx, s.snapshot, identity); formerPath != "" {
				s.keptPaths, s.outsidePaths = append(s.keptPaths, s.targets.path), append(s.outsidePaths, formerPath)
			}
		}
	}
	return ctx.Err()
}
