package version

import "github.com/pumalo/pumalo/internal/id"

// EvictReplaced drops the decoded root of a version that was just replaced, and those nodes of its directory, if it is
// one, that next does not share. A writer would otherwise fill the cache with dead directory nodes, whose pointers
// Go's garbage collector must scan; see journal/save-path.md.
func (s *Store) EvictReplaced(replaced id.Version, previous, next Content) {
	s.cache.Invalidate(id.Hash(replaced))
	if previous.directory == nil || next.directory == nil || previous.directory.level != next.directory.level {
		return
	}
	for before, after := previous.directory.children, next.directory.children; len(before) > 0; {
		removed := subtractReferences(before, after)
		before, after = s.listCachedChildren(removed), s.listCachedChildren(subtractReferences(after, before))
		for _, hash := range removed {
			s.cache.Invalidate(hash)
		}
	}
}

// subtractReferences returns the hashes of references that others lacks. Both are in name order.
func subtractReferences(references, others []directoryReference) (hashes []id.Hash) {
	for index := range references {
		reference := &references[index]
		for len(others) > 0 && others[0].firstName < reference.firstName {
			others = others[1:]
		}
		if len(others) == 0 || others[0].hash != reference.hash {
			hashes = append(hashes, reference.hash)
		}
	}
	return hashes
}

func (s *Store) listCachedChildren(hashes []id.Hash) (children []directoryReference) {
	for _, hash := range hashes {
		if n, isCached := getCached[*directoryNode](s, hash); isCached {
			children = append(children, n.children...)
		}
	}
	return children
}

// EvictRoots drops the decoded roots of versions.
func (s *Store) EvictRoots(versions []id.Version) {
	for _, version := range versions {
		s.cache.Invalidate(id.Hash(version))
	}
}

// ClearCache drops every decoded block.
func (s *Store) ClearCache() { s.cache.InvalidateAll() }
