// Package id defines the identifiers that all layers share. Each has its own type, so that the compiler rejects a
// block hash where a version ID or an identity is expected.
package id

import (
	"encoding/hex"

	"lukechampine.com/blake3"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Hash names a block: the BLAKE3 hash of its bytes.
type Hash [32]byte

// HashBlock returns the name of the block that contains data.
func HashBlock(data []byte) Hash { return blake3.Sum256(data) }

// IsZero reports whether h is the zero value, which names no block.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// HashFromBytes converts a wire field to a Hash.
func HashFromBytes(data []byte) (Hash, error) {
	if len(data) != len(Hash{}) {
		return Hash{}, errkind.Invalid.Errorf("hash has %d bytes, expected %d", len(data), len(Hash{}))
	}
	return Hash(data), nil
}

// Version is a version ID: the hash of the version's root block. The zero value means "no version".
type Version Hash

// IsZero reports whether v names no version.
func (v Version) IsZero() bool { return v == Version{} }

func (v Version) String() string { return Hash(v).String() }

// ParseVersion parses the hexadecimal form that String returns.
func ParseVersion(text string) (Version, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(Version{}) {
		return Version{}, errkind.Invalid.Errorf("%q is not a version ID: expected 64 hexadecimal digits", text)
	}
	return Version(data), nil
}

// CommitIndex numbers the ring's committed transactions in order, from 1. Zero precedes every commit.
type CommitIndex uint64

// Epoch is a garbage collection epoch. The ring holds the current one, and holders stamp blocks with it.
type Epoch uint32
