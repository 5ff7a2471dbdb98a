package pointer

import (
	"hash/crc32"

	"github.com/pumalo/pumalo/internal/id"
)

// A busy directory is leased in parts: its permissions, and its names by class. Its permissions are every field of its
// root that a change of its entries leaves as it is. See journal/partial-leases.md.

// NameClassCount and GetNameClass are part of the wire protocol.
const NameClassCount = 4096

// NameClass is a set of names, below NameClassCount.
type NameClass uint16

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetNameClass returns the class of a directory entry's name.
func GetNameClass(name string) NameClass {
	return NameClass(crc32.Checksum([]byte(name), castagnoliTable) % NameClassCount)
}

// EntryChange states that the swap of Directory keeps its permissions, and its entries outside Classes.
type EntryChange struct {
	Directory id.Identity
	Classes   []NameClass
}

// PartialRead states that a read depends on a directory only through its permissions, and its entries in Classes.
type PartialRead struct {
	// Position is the index of the directory among the identities of the read.
	Position int
	// Known is a committed pointer of the directory. It may be the result of the read if those parts have not changed since.
	Known   Pointer
	Classes []NameClass
}
