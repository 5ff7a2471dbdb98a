package pointer

import "github.com/pumalo/pumalo/internal/id"

const (
	// TombstoneKeyPrefix starts the key of each record whose value is TombstoneFormatVersion and a list of tombstones.
	// The ring refuses a tombstone for an identity that has a current version. Such a record is never deleted.
	TombstoneKeyPrefix = "tombstone/"
	// TombstoneFormatVersion is the first byte of such a value.
	TombstoneFormatVersion = 1
)

// Tombstone names a purged identity or version. The ring hides the history of a purged identity, refuses it as the
// source of a transaction, and removes a purged version from the pins of every record.
type Tombstone [16]byte

// GetVersionTombstone abbreviates version, which is a hash, to the size of an identity, which is random.
func GetVersionTombstone(version id.Version) Tombstone { return Tombstone(version[:]) }

// EncodeTombstones returns the value of a record below TombstoneKeyPrefix.
func EncodeTombstones(tombstones []Tombstone) []byte {
	value := []byte{TombstoneFormatVersion}
	for _, tombstone := range tombstones {
		value = append(value, tombstone[:]...)
	}
	return value
}

// Purged is the pointer that Ring.ReadAt returns for a purged identity, at every commit index.
var Purged = Pointer{UnixNano: -1}

// ErasureKey is the key of the record that demands an erasure of every peer. Each transaction with tombstones writes it.
const ErasureKey = "gc/erasure"
