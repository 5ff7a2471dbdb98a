package version

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/pumalo/pumalo/internal/id"
)

// The root of a directory whose B-tree has several levels carries a log of recent edits, so that a change stores one
// block. directory_merge.go moves them into the tree. See journal/directory-log.md.

// logItem overrides the tree's entry of its name. A zero Identity removes it.
type logItem struct {
	Entry
	// isInTree is set if the tree has an entry of that name. It is set in every removal.
	isInTree bool
}

// directoryLog is in name order, has each name once, and is immutable.
type directoryLog []logItem

// The actions of log items, which are part of the stored format.
const (
	actionAdd = iota
	actionReplace
	actionRemove
)

// getEntry returns the zero Entry for a removal.
func (i *logItem) getEntry() Entry {
	if i.Identity.IsZero() {
		return Entry{}
	}
	return i.Entry
}

func (i *logItem) getAction() byte {
	switch {
	case i.Identity.IsZero():
		return actionRemove
	case i.isInTree:
		return actionReplace
	}
	return actionAdd
}

// getEncodedSize is exact unless the item is a removal, which is shorter.
func (i *logItem) getEncodedSize() int { return 1 + len(i.Name) + 1 + len(id.Identity{}) + 1 }

func (l directoryLog) getEncodedSize() (size int) {
	for index := range l {
		size += l[index].getEncodedSize()
	}
	return size
}

func (l directoryLog) getSizeEstimate() int { return len(l) * int(unsafe.Sizeof(logItem{})) }

// findItem returns the index of the first item whose name is at least name.
func (l directoryLog) findItem(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(l, name, func(item logItem, name string) int { return strings.Compare(item.Name, name) })
}

// skipThrough returns the items whose names sort after name.
func (l directoryLog) skipThrough(name string) directoryLog {
	index, isFound := l.findItem(name)
	if isFound {
		index++
	}
	return l[index:]
}

func (l directoryLog) countAction(action byte) (count int) {
	for index := range l {
		if l[index].getAction() == action {
			count++
		}
	}
	return count
}

func (l directoryLog) listEdits() []Entry {
	edits := make([]Entry, len(l))
	for index := range l {
		edits[index] = l[index].Entry
	}
	return edits
}

// setItems returns l with items, which are in name order, in place of those with the same names. It leaves out those of
// items for which isRedundant is true.
func (l directoryLog) setItems(items directoryLog, isRedundant func(index int) bool) directoryLog {
	result := make(directoryLog, 0, len(l)+len(items))
	for index, item := range items {
		precedingCount, _ := l.findItem(item.Name)
		result, l = append(result, l[:precedingCount]...), l.skipThrough(item.Name)
		if !isRedundant(index) {
			result = append(result, item)
		}
	}
	return append(result, l...)
}

func newDirectoryContent(top *directoryNode, log directoryLog) Content {
	size := top.entryCount + int64(log.countAction(actionAdd)-log.countAction(actionRemove))
	switch {
	case size == 0:
		return Content{}
	case len(log) == 0:
		return Content{Size: size, directory: top}
	}
	return Content{Size: size, directory: top, log: log}
}

// appendToLog returns content with normalized edits in its log. It stores nothing.
func (s *Store) appendToLog(ctx context.Context, content Content, edits []Entry) (Content, error) {
	items := make(directoryLog, len(edits))
	for index, edit := range edits {
		if items[index].Entry = edit; edit.Identity.IsZero() {
			items[index].Kind = 0
		}
		var err error
		if position, isLogged := content.log.findItem(edit.Name); isLogged {
			items[index].isInTree = content.log[position].isInTree
		} else if _, items[index].isInTree, err = s.lookUpInTree(ctx, content.directory, edit.Name); err != nil {
			return Content{}, err
		}
	}
	log := content.log.setItems(items, func(index int) bool { return items[index].Identity.IsZero() && !items[index].isInTree })
	return newDirectoryContent(content.directory, log), nil
}

// appendTo encodes l:
//
//	item count (uvarint) | (name length (1) | name | action (1) | unless it is a removal: identity (16) | kind (1))...
func (l directoryLog) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(l)))
	for index := range l {
		item := &l[index]
		buffer = append(append(append(buffer, byte(len(item.Name))), item.Name...), item.getAction())
		if !item.Identity.IsZero() {
			buffer = append(append(buffer, item.Identity[:]...), byte(item.Kind))
		}
	}
	return buffer
}

func (d *decoder) readDirectoryLog() directoryLog {
	log := make(directoryLog, d.readCount("log item count", 3))
	if len(log) == 0 {
		d.fail("directory log is empty")
	}
	readName := d.newNameReader()
	for index := range log {
		item := &log[index]
		item.Name = readName()
		action := d.readUvarint("log action", actionRemove)
		if item.isInTree = action != actionAdd; action != actionRemove {
			d.readEntryTarget(&item.Entry)
		}
	}
	return log
}
