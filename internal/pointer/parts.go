package pointer

import (
	"hash/crc32"

	"github.com/pumalo/pumalo/internal/id"
)

// A busy directory is leased in parts: its permissions, and its names by class. Its permissions are every field of its
// root that a change of its entries leaves as it is. See journal/partial-leases.md.

// NameClassCount and HashName are part of the wire protocol.
const NameClassCount = 4096

// NameClass is a set of names, below NameClassCount.
type NameClass uint16

// NameHash is a smaller set of names, within one NameClass.
type NameHash uint32

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetNameClass returns the class of a directory entry's name.
func GetNameClass(name string) NameClass { return NameClass(HashName(name) % NameClassCount) }

// HashName returns the hash of a directory entry's name.
func HashName(name string) NameHash { return NameHash(crc32.Checksum([]byte(name), castagnoliTable)) }

// EntryChange states that the swap of Directory keeps its permissions, and its entries outside Classes.
type EntryChange struct {
	Directory id.Identity
	Classes   []NameClass
	// NameHashes, if it has one for each of Classes, narrows them.
	NameHashes []NameHash
}

// CheckedName is a name whose entry a read has taken from a committed version of its directory.
type CheckedName struct {
	Hash NameHash
	// Version is zero for that of PartialRead.Known, and otherwise a later one.
	Version id.Version
}

// PartialRead states that a read depends on a directory only through its permissions, and its entries in Classes.
type PartialRead struct {
	// Position is the index of the directory among the identities of the read.
	Position int
	// Known is a committed pointer of the directory. It may be the result of the read if those parts have not changed since.
	Known   Pointer
	Classes []NameClass
	// Names, if it has one for each of Classes, narrows them.
	Names []CheckedName
	// DeclinesLease asks for no lease on the pointer or on Classes, because another peer is about to change them. With a zero
	// Known, which a file may have, the read needs the current pointer.
	DeclinesLease bool

	// IsUnchanged is a result: the current version has the permissions of Known, and the entries that were read for Names.
	IsUnchanged bool
}
