package tree

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// A writer whose file a directory's owner has created does not have the version with that entry, and usually looks the name
// up next, to rename it. It keeps the entry alone instead, and has the leader confirm that name from that version on.

const maxOwnEntries = 4096

// ownEntry is an entry of a committed version of a directory.
type ownEntry struct {
	key     entryKey
	entry   version.Entry
	version id.Version
	index   id.CommitIndex
	// serial is Tree.ownEntryCount after it was added.
	serial uint64
}

// RememberEntry records the entry that a directory has in the version which was committed at index.
func (t *Tree) RememberEntry(directory id.Identity, committed id.Version, index id.CommitIndex, entry version.Entry) {
	t.ownEntryMutex.Lock()
	defer t.ownEntryMutex.Unlock()
	key := entryKey{directory, entry.Name}
	t.ownEntries.Set(key, &ownEntry{key: key, entry: entry, version: committed, index: index, serial: t.ownEntryCount.Load() + 1})
	t.ownEntryCount.Add(1)
}

// findOwnEntry returns nil unless it has an entry of name that is newer than directory. A snapshot uses no entry that was added
// after its start, so all its lookups of a name agree.
func (s *Snapshot) findOwnEntry(directory Node, name string) *ownEntry {
	if s.ownEntryCount == 0 || s.mode != modeOptimistic {
		return nil
	}
	if used := s.findUsedEntry(directory, name); used != nil {
		return used
	}
	own, isKnown := s.tree.ownEntries.GetIfPresent(entryKey{directory.Identity, name})
	if !isKnown || own.serial > s.ownEntryCount || own.index <= directory.Pointer.Index {
		return nil
	}
	s.usedEntries = append(s.usedEntries, own)
	return own
}

func (s *Snapshot) findUsedEntry(directory Node, name string) *ownEntry {
	if index := slices.IndexFunc(s.usedEntries, func(used *ownEntry) bool { return used.key == entryKey{directory.Identity, name} }); index >= 0 {
		return s.usedEntries[index]
	}
	return nil
}

// GuessEntry returns the entry of name that this peer saw last, without I/O. It is zero if that is unknown.
func (t *Tree) GuessEntry(ctx context.Context, directory Node, name string) version.Entry {
	if own, isKnown := t.ownEntries.GetIfPresent(entryKey{directory.Identity, name}); isKnown && own.index > directory.Pointer.Index {
		return own.entry
	}
	return t.Versions.LookupCachedEntry(ctx, directory.Root.Content, name)
}
