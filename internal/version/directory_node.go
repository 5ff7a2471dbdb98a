package version

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// MaxNameLength limits the bytes in the name of a directory entry or an extended attribute.
const MaxNameLength = 255

const maxDirectoryLevel = 32

// Entry is a directory entry.
type Entry struct {
	Name     string
	Identity id.Identity
	Kind     Kind
}

// CheckName returns an error unless name can be the name of a directory entry.
func CheckName(name string) error {
	switch {
	case len(name) > MaxNameLength:
		return errkind.NameTooLong.Errorf("file name has %d bytes, above the maximum %d", len(name), MaxNameLength)
	case name == "" || name == "." || name == ".." || strings.IndexByte(name, '/') >= 0 || strings.IndexByte(name, 0) >= 0:
		return errkind.Invalid.Errorf("%q is not a valid file name", name)
	}
	return nil
}

// directoryNode is a node of a copy-on-write B+ tree. A leaf has level 0 and entries; other nodes have children of
// the next lower level. Both are in name order. A stored node is immutable and never empty.
type directoryNode struct {
	level      uint8
	entryCount int64 // of the whole subtree
	entries    []Entry
	children   []directoryReference
}

// directoryReference names a subtree.
type directoryReference struct {
	firstName  string
	entryCount int64
	hash       id.Hash
	unstored   *directoryNode // only during EditEntries: the changed node, which has no hash yet
}

func (n *directoryNode) getItemCount() int { return len(n.entries) + len(n.children) }

func (n *directoryNode) hasSameItems(other *directoryNode) bool {
	return n == other || slices.Equal(n.entries, other.entries) && slices.Equal(n.children, other.children)
}

// getItemSize returns the encoded size of an entry or child.
func (n *directoryNode) getItemSize(index int) int {
	if n.level == 0 {
		return 1 + len(n.entries[index].Name) + len(id.Identity{}) + 1
	}
	child := &n.children[index]
	return 1 + len(child.firstName) + len(id.Hash{}) + getUvarintSize(uint64(child.entryCount))
}

func (n *directoryNode) getEncodedSize() int {
	size := 0
	for index := range n.getItemCount() {
		size += n.getItemSize(index)
	}
	return size
}

func (n *directoryNode) getSizeEstimate() int {
	return len(n.entries)*int(unsafe.Sizeof(Entry{})) + len(n.children)*int(unsafe.Sizeof(directoryReference{}))
}

// appendTo encodes n:
//
//	level 0 | item count | (name length (1) | name | identity (16) | kind (1))...
//	level   | item count | (name length (1) | first name | hash (32) | entry count)...       (other numbers: uvarints)
func (n *directoryNode) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, n.level), uint64(n.getItemCount()))
	for _, entry := range n.entries {
		buffer = append(append(buffer, byte(len(entry.Name))), entry.Name...)
		buffer = append(append(buffer, entry.Identity[:]...), byte(entry.Kind))
	}
	for _, child := range n.children {
		buffer = append(append(buffer, byte(len(child.firstName))), child.firstName...)
		buffer = binary.AppendUvarint(append(buffer, child.hash[:]...), uint64(child.entryCount))
	}
	return buffer
}

func (d *decoder) readDirectoryNode() *directoryNode {
	n := &directoryNode{level: uint8(d.readUvarint("directory node level", maxDirectoryLevel))}
	itemCount := d.readCount("item count", 3+len(id.Identity{}))
	if itemCount == 0 {
		d.fail("directory node is empty")
	}
	readName := d.newNameReader()
	if n.level == 0 {
		n.entries, n.entryCount = make([]Entry, itemCount), int64(itemCount)
	} else {
		n.children = make([]directoryReference, itemCount)
	}
	for index := range n.entries {
		entry := &n.entries[index]
		entry.Name = readName()
		d.readEntryTarget(entry)
	}
	for index := range n.children {
		child := &n.children[index]
		child.firstName = readName()
		d.readInto(child.hash[:])
		if child.entryCount = int64(d.readUvarint("entry count", uint64(math.MaxInt64-n.entryCount))); child.entryCount == 0 {
			d.fail("child %q has no entries", child.firstName)
		}
		n.entryCount += child.entryCount
	}
	return n
}

// newNameReader returns a function that reads names in ascending order. They share one copy of the rest of the block.
func (d *decoder) newNameReader() func() string {
	text, textOffset, previousName := string(d.block[d.offset:]), d.offset, ""
	return func() string {
		var length [1]byte
		d.readInto(length[:])
		start := d.offset - textOffset
		name := text[start : start+len(d.readSlice(int(length[0])))]
		if name <= previousName || CheckName(name) != nil {
			d.fail("name %q is invalid or does not sort after %q", name, previousName)
		}
		previousName = name
		return name
	}
}

// readEntryTarget reads the fields of entry that follow its name.
func (d *decoder) readEntryTarget(entry *Entry) {
	d.readInto(entry.Identity[:])
	if entry.Kind = d.readKind(); entry.Identity.IsZero() {
		d.fail("entry %q has the zero identity", entry.Name)
	}
}

// decodeDirectoryNode decodes a node below the top: "PMLD" | format version (1) | node.
func decodeDirectoryNode(block []byte) (*directoryNode, error) {
	d := newDecoder(block, directoryNodeMagic, "directory node", formatVersion)
	n := d.readDirectoryNode()
	return n, d.finish()
}

// checkChild returns an error unless n is the node that a parent of the given level describes with reference.
func (n *directoryNode) checkChild(reference *directoryReference, parentLevel uint8) error {
	if n.level != parentLevel-1 || n.entryCount != reference.entryCount {
		return errkind.Corrupt.Errorf("directory node %s has level %d and %d entries, expected %d and %d",
			reference.hash, n.level, n.entryCount, parentLevel-1, reference.entryCount)
	}
	return nil
}

func (s *Store) loadDirectoryChild(ctx context.Context, reference *directoryReference, parentLevel uint8) (*directoryNode, error) {
	if reference.unstored != nil {
		return reference.unstored, nil
	}
	n, err := loadBlock(ctx, s, reference.hash, decodeDirectoryNode)
	if err != nil {
		return nil, classifyChildError(err)
	}
	return n, n.checkChild(reference, parentLevel)
}

// loadDirectoryChildren fetches stored children in parallel.
func (s *Store) loadDirectoryChildren(ctx context.Context, references []directoryReference, parentLevel uint8) ([]*directoryNode, error) {
	hashes := make([]id.Hash, len(references))
	for index := range references {
		hashes[index] = references[index].hash
	}
	nodes, err := loadBlocks(ctx, s, hashes, decodeDirectoryNode)
	for index := 0; index < len(nodes) && err == nil; index++ {
		err = nodes[index].checkChild(&references[index], parentLevel)
	}
	return nodes, classifyChildError(err)
}

// findEntry returns the index of the first entry whose name is at least name.
func (n *directoryNode) findEntry(name string) (index int, isFound bool) {
	low, high := 0, len(n.entries)
	for low < high {
		if middle := (low + high) / 2; n.entries[middle].Name < name {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(n.entries) && n.entries[low].Name == name
}

// findChild returns the index of the child in which name belongs.
func (n *directoryNode) findChild(name string) int {
	low, high := 1, len(n.children)
	for low < high {
		if middle := (low + high) / 2; n.children[middle].firstName <= name {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}
