package nodes

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
)

// With a keeper, each inode but the root has a record in the journal, whose counter is its lookup count. A reply that was not
// sent, or a FORGET that was not applied, leaves that count too high, which costs only memory.

type entryRecord struct {
	parentID uint64
	name     string
}

// codeRecord returns the decoded entries, and whether the parent of the inode's PastEntry is that of a directory among them.
func (i *Inode[State]) codeRecord(c *journal.Codec, moving MovingTree) (entries []entryRecord, sharesParent bool) {
	isMoving := i.View.Moving != nil
	if !c.IsDecoding() && i.Kind == PastFile && i.Past.Entry != nil && i.Past.Entry.Parent != nil {
		sharesParent = slices.ContainsFunc(i.entries, func(entry Entry[State]) bool { return entry.Parent.Past.Entry == i.Past.Entry.Parent })
	}
	journal.CodeIntegers(c, &i.ID)
	journal.CodeIntegers(c, &i.Kind)
	c.CodeArray(i.Identity[:])
	if c.IsDecoding() {
		journal.CodeSlice(c, &entries, func(entry *entryRecord) { journal.CodeIntegers(c, &entry.parentID); c.CodeStrings(&entry.name) })
	} else {
		journal.CodeSlice(c, &i.entries, func(entry *Entry[State]) { journal.CodeIntegers(c, &entry.Parent.ID); c.CodeStrings(&entry.Name) })
	}
	if i.Kind == CurrentFile || i.Kind == CurrentDirectory {
		return entries, false
	}
	if c.CodeFlags(&isMoving, &i.View.IsLagging, &i.Past.IsRestricted, &sharesParent); c.IsDecoding() && isMoving {
		i.View.Moving = moving
	}
	journal.CodeIntegers(c, &i.View.Index, &i.content.SourceIndex)
	journal.CodeIntegers(c, &i.View.InodeSalt)
	c.CodePointer(&i.content.Pointer)
	c.CodeStrings(&i.Past.Path, &i.Past.LinkTarget)
	for entry, isPresent := &i.Past.Entry, i.Past.Entry != nil; ; isPresent = !sharesParent && *entry != nil {
		if c.CodeFlags(&isPresent); !isPresent {
			return entries, sharesParent
		} else if c.IsDecoding() {
			*entry = new(namespace.PastEntry)
		}
		(*entry).CodeFields(c)
		entry = &(*entry).Parent
	}
}

// SaveRecordLocked follows the removal of an entry of the inode, unless another is linked next.
func (i *Inode[State]) SaveRecordLocked() {
	if i.journal != nil && !i.IsRoot() {
		i.journal.Save(&i.record, journal.KindInode, i.lookupCount, func(c *journal.Codec) { i.codeRecord(c, nil) })
	}
}

func (i *Inode[State]) setLookupCount(lookupCount uint64) {
	i.lookupCount = lookupCount
	i.journal.SetCounter(&i.record, lookupCount)
}

// GetLookupCountLocked returns the number of references that the kernel has.
func (i *Inode[State]) GetLookupCountLocked() uint64 { return i.lookupCount }

// UseJournal follows Initialize. It returns the inodes that an earlier process has left in state, which may be nil, the most
// recently named last.
func (t *Table[State]) UseJournal(state *journal.Journal) (restored []*Inode[State]) {
	t.Lock()
	defer t.Unlock()
	t.journal = state
	records, moving := state.TakeRecords(journal.KindInode), t.Get(fuse.FUSE_ROOT_ID).View.Moving
	entries, sharesParent := make([][]entryRecord, len(records)), make([]bool, len(records))
	for index := range records {
		added := &Inode[State]{record: records[index].Record, lookupCount: records[index].Counter}
		entries[index], sharesParent[index] = added.codeRecord(&records[index].Codec, moving)
		if restored = append(restored, t.AddLocked(added)); added.Kind != CurrentFile {
			t.lastID = max(t.lastID, added.ID)
		}
		if added.Kind == PastFile {
			t.pastFiles[pastFileKey{added.content.Pointer.Version, added.Past.Path}] = added
		}
	}
	for index, child := range restored {
		for _, entry := range entries[index] {
			t.lastID = max(t.lastID, entry.parentID) // The ID of a forgotten parent must not name a new inode.
			if parent := t.Get(entry.parentID); parent != nil {
				parent.NewEntry(entry.name).linkLocked(child)
				if sharesParent[index] && child.Past.Entry.Parent == nil {
					child.Past.Entry.Parent = parent.Past.Entry
				}
			}
		}
	}
	return restored
}
