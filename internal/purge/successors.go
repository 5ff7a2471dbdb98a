package purge

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// A save by rename gives a file a new identity. If that one moves out of a directory, the directory's purge covers the
// earlier identities and keeps their conflicts. It also destroys the history that links them to their successor, so it
// records the successor for later purges.

const (
	successorKeyPrefix     = "conflict-successor/"
	successorFormatVersion = 1
)

type successorRecord struct {
	FormatVersion int    `json:"format_version"`
	Identity      []byte `json:"identity"`
}

// findKeptSuccessor returns the first kept file that has replaced file, through any number of saves by rename, or zero.
// It starts at the names of file that are that of conflict, if it has had any.
func (s *subtree) findKeptSuccessor(file id.Identity, conflict namespace.StoredConflict) id.Identity {
	baseName := path.Base(conflict.Path)
	if s.byIdentity[file] == nil {
		if s.targets.covers(conflict.Path) {
			return id.Identity{}
		}
		return s.findKeptHolder(file, baseName)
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
		if isVisited[name] = true; !s.isCovered[name.member.identity] {
			if name.member.wasOutsideBefore(conflict.Index) { // It is another file, and no save of this one.
				continue
			}
			return name.member.identity
		}
		for _, later := range name.member.names {
			if later.first > name.first {
				pending = append(pending, later)
			}
		}
		for _, heldPath := range []string{name.path, policy.GetOriginalName(name.path)} {
			if next := s.findNextHolder(heldPath, name.first); next != nil {
				pending = append(pending, next)
			}
		}
	}
	return id.Identity{}
}

// wasOutsideBefore reports whether m existed at index, and had its first name outside.
func (m *member) wasOutsideBefore(index id.CommitIndex) bool {
	first := m.revisions[len(m.revisions)-1].Index
	return first < index && !slices.ContainsFunc(m.names, func(name *insideName) bool { return name.first <= first })
}

// findKeptHolder is for the purge of a file, which may be a backup. It returns the first kept file that has taken name from
// file in one of its directories, or zero.
func (b *planner) findKeptHolder(file id.Identity, name string) id.Identity {
	for _, directory := range b.lineages[file].directories {
		hasHeld := false
		for _, entry := range slices.Backward(b.lineages[directory].entries) {
			if entry.Name != name || entry.Kind != version.KindFile {
				continue
			} else if hasHeld && !b.isCovered[entry.Identity] {
				return entry.Identity
			}
			hasHeld = hasHeld || entry.Identity == file
		}
	}
	return id.Identity{}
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

// readSuccessors returns the recorded successors by the text of their conflict's version ID.
func (p *Purger) readSuccessors(ctx context.Context) (map[string]id.Identity, error) {
	records, err := p.tree.Ring.ListRecords(ctx, successorKeyPrefix, false)
	successors := map[string]id.Identity{}
	for _, record := range records {
		var decoded successorRecord
		if json.Unmarshal(record.Value, &decoded) != nil || decoded.FormatVersion != successorFormatVersion || len(decoded.Identity) != len(id.Identity{}) {
			return nil, errkind.Unsupported.Errorf("record %q does not have format version %d", record.Key, successorFormatVersion)
		}
		successors[strings.TrimPrefix(record.Key, successorKeyPrefix)] = id.Identity(decoded.Identity)
	}
	return successors, err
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
			successor := successors[conflict]
			value, err := json.Marshal(successorRecord{successorFormatVersion, successor[:]})
			if err != nil {
				return fmt.Errorf("encode the successor of conflict %s: %w", conflict, err)
			}
			writes = append(writes, pointer.RecordWrite{
				Key: successorKeyPrefix + conflict.String(), ExpectedRevision: pointer.AnyRevision, Value: value, TimeToLive: timeToLive,
			})
		}
		if _, err := hold.Renew(ctx, writes...); err != nil {
			return err
		}
	}
	return nil
}
