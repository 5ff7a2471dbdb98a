package purge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// suspect is a member with intervals in which it seems to have had more names than those inside.
type suspect struct {
	*member
	intervals []interval // ascending; the last one is checked first, from its start
	// nextIndex is the lowest index of the last interval that has not been checked, or zero.
	nextIndex id.CommitIndex
}

func (s *suspect) dropInterval() { s.intervals, s.nextIndex = s.intervals[:len(s.intervals)-1], 0 }

// listUnexplainedIntervals compares the link count of each version with the names inside.
func (m *member) listUnexplainedIntervals(all interval) (intervals []interval) {
	changes := map[id.CommitIndex]int{}
	for _, known := range m.revisions {
		end := known.Successor.Index
		if end == 0 {
			end = all.end
		}
		changes[known.Index] += known.nameCount
		changes[end] -= known.nameCount
	}
	for _, name := range m.names {
		changes[name.first]--
		changes[name.end]++
	}
	indexes, count := slices.Sorted(maps.Keys(changes)), 0
	for position, index := range indexes {
		if count += changes[index]; count > 0 {
			intervals = append(intervals, interval{index, indexes[position+1]})
		}
	}
	return intervals
}

// outsideSearch checks the suspects in the retained trees of their intervals.
type outsideSearch struct {
	*subtree
	// Of the indexes without a pin, those up to expiredIndex have expired, and those from retainedIndex on have not.
	expiredIndex, retainedIndex id.CommitIndex

	mu sync.Mutex // guards outsidePaths
}

// findOutsidePaths sets outsideSince for each of members that has had a path outside.
func (s *subtree) findOutsidePaths(ctx context.Context, members []*member) error {
	var suspects []*suspect
	for _, m := range members {
		suspects = append(suspects, &suspect{member: m, intervals: m.listUnexplainedIntervals(s.getAllIndexes())})
	}
	search := &outsideSearch{subtree: s, retainedIndex: s.reader.Index}
	for len(suspects) > 0 {
		byIndex := map[id.CommitIndex][]*suspect{}
		for _, pending := range suspects {
			if index, err := search.findNextRetainedIndex(ctx, pending); err != nil {
				return err
			} else if index != 0 {
				byIndex[index] = append(byIndex[index], pending)
			}
		}
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(readConcurrency)
		for index, checked := range byIndex {
			group.Go(func() error { return search.checkTree(groupContext, s.tree.At(index), checked) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		suspects = slices.DeleteFunc(suspects, func(pending *suspect) bool { return len(pending.intervals) == 0 })
	}
	return nil
}

// findNextRetainedIndex steps through the first, the pinned and the last indexes of each interval. It returns zero after the last.
func (s *outsideSearch) findNextRetainedIndex(ctx context.Context, pending *suspect) (id.CommitIndex, error) {
	for len(pending.intervals) > 0 {
		checked := pending.intervals[len(pending.intervals)-1]
		if pending.nextIndex >= checked.end {
			pending.dropInterval()
			continue
		}
		index := checked.first
		if pending.nextIndex != 0 {
			index = checked.end - 1
			if position, _ := slices.BinarySearch(s.pinnedIndexes, pending.nextIndex); position < len(s.pinnedIndexes) {
				index = min(index, s.pinnedIndexes[position])
			}
		}
		pending.nextIndex = index + 1
		if isRetained, err := s.checkRetained(ctx, index); err != nil || isRetained {
			return index, err
		}
	}
	return 0, nil
}

func (s *outsideSearch) checkRetained(ctx context.Context, index id.CommitIndex) (bool, error) {
	if _, isPinned := slices.BinarySearch(s.pinnedIndexes, index); isPinned || index >= s.retainedIndex || index <= s.expiredIndex {
		return isPinned || index >= s.retainedIndex, nil
	}
	_, err := s.tree.Ring.ReadAt(ctx, index, nil)
	if errors.Is(err, errkind.Expired) {
		s.expiredIndex = index
		return false, nil
	}
	s.retainedIndex = index
	return true, err
}

// checkTree looks for a path outside of each of suspects in one past tree.
func (s *outsideSearch) checkTree(ctx context.Context, past *tree.Snapshot, suspects []*suspect) error {
	identities := make([]id.Identity, len(suspects))
	for index, checked := range suspects {
		identities[index] = checked.identity
	}
	nodes, err := past.LoadMany(ctx, identities)
	var names []location.Name
	if err == nil {
		names, err = s.findOutsideNames(ctx, past, nodes)
	}
	if errors.Is(err, errkind.Expired) { // The tree is a snapshot of one path, or the plan has no retention hold.
		if half := len(suspects) / 2; half > 0 {
			return cmp.Or(s.checkTree(ctx, past, suspects[:half]), s.checkTree(ctx, past, suspects[half:]))
		}
		return nil
	} else if err != nil {
		return err
	}
	isOutside := map[id.Identity]bool{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if isOutside[name.File] = true; name.Path != "" {
			s.outsidePaths = append(s.outsidePaths, name.Path)
		}
	}
	for index, checked := range suspects {
		if isOutside[checked.identity] {
			checked.outsideSince, checked.intervals = checked.intervals[len(checked.intervals)-1].first, nil
		} else if !nodes[index].Exists() {
			checked.dropInterval() // The ring has forgotten the deletion.
		}
	}
	return nil
}

// findOutsideNames returns the names of nodes that no purge covers. Once the report is full, it leaves out the paths that
// would take a search.
func (s *outsideSearch) findOutsideNames(ctx context.Context, past *tree.Snapshot, nodes []tree.Node) (names []location.Name, err error) {
	s.mu.Lock()
	needsPaths := len(s.outsidePaths) < maxListedPaths
	s.mu.Unlock()
	directoryPaths := map[id.Identity]string{}
	findOutsidePath := func(directory id.Identity) (found string, err error) {
		found, isKnown := directoryPaths[directory]
		if !isKnown {
			// Below a purged directory there is no path, nor in one that a snapshot of another path has not retained.
			found, err = past.FindPath(ctx, directory)
			if errors.Is(err, errkind.NotFound) || errors.Is(err, errkind.Expired) || err == nil && s.isCoveredAt(found, past.GetIndex()) {
				found, err = "", nil
			}
			directoryPaths[directory] = found
		}
		return found, err
	}
	var unrecorded []tree.Node
	filesByDirectory := map[id.Identity]map[id.Identity]bool{}
	for _, node := range nodes {
		switch {
		case !node.Exists():
		case node.IsDirectory():
			if found, err := findOutsidePath(node.Identity); err != nil {
				return nil, err
			} else if found != "" {
				names = append(names, location.Name{File: node.Identity, Path: found})
			}
		case !location.IsComplete(node.Root):
			unrecorded = append(unrecorded, node)
		default:
			for _, directory := range location.GetDirectories(node.Root) {
				if found, err := findOutsidePath(directory); err != nil {
					return nil, err
				} else if found == "" {
					continue
				}
				if names = append(names, location.Name{File: node.Identity}); filesByDirectory[directory] == nil {
					filesByDirectory[directory] = map[id.Identity]bool{}
				}
				filesByDirectory[directory][node.Identity] = true
			}
		}
	}
	for directory, isListed := range filesByDirectory {
		node, err := past.Load(ctx, directory)
		if err == nil && needsPaths {
			err = past.VisitEntries(ctx, node, func(entry version.Entry) error {
				if isListed[entry.Identity] {
					names = append(names, location.Name{File: entry.Identity, Path: path.Join(directoryPaths[directory], entry.Name)})
				}
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	searched, err := location.FindNames(ctx, past, unrecorded)
	return append(names, slices.DeleteFunc(searched, func(name location.Name) bool { return s.isCoveredAt(name.Path, past.GetIndex()) })...), err
}

// isCoveredAt reports whether this purge, or an earlier one, was meant to remove what had a path at index. So a purge of
// each of a file's directories removes it, whatever their order.
func (s *outsideSearch) isCoveredAt(pastPath string, index id.CommitIndex) bool {
	return isWithin(pastPath, s.targets.path) || slices.ContainsFunc(s.earlierPurges, func(event audit.Event) bool {
		return event.Index > index && isWithin(pastPath, string(event.Path))
	})
}
