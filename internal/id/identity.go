package id

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Identity is the stable name of a file or directory across all of its versions and paths.
type Identity [16]byte

// RootIdentity is the identity of the tree's root directory. Its inode number is 1.
var RootIdentity = Identity{7: 1}

// NewIdentity returns a random identity.
func NewIdentity() Identity {
	var identity Identity
	rand.Read(identity[:])
	return identity
}

// IdentityFromBytes converts a wire field to an Identity.
func IdentityFromBytes(data []byte) (Identity, error) {
	if len(data) != len(Identity{}) {
		return Identity{}, errkind.Invalid.Errorf("identity has %d bytes, expected %d", len(data), len(Identity{}))
	}
	return Identity(data), nil
}

// IsZero reports whether i is the zero value, which names nothing.
func (i Identity) IsZero() bool { return i == Identity{} }

// InodeNumber returns the inode number that every workstation reports for i.
func (i Identity) InodeNumber() uint64 { return binary.BigEndian.Uint64(i[:8]) }

func (i Identity) String() string { return hex.EncodeToString(i[:]) }

// ParseIdentity is the inverse of Identity.String.
func ParseIdentity(text string) (Identity, error) {
	data, err := hex.DecodeString(text)
	if err != nil {
		return Identity{}, errkind.Invalid.Errorf("identity %q is not hexadecimal", text)
	}
	return IdentityFromBytes(data)
}
