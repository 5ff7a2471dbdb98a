package lease

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// A lease on parts of a directory promises that they are the same in every version from the granted one to the current
// one. It always includes the permissions. The leader grants it instead of a lease on the pointer that it refuses.

// A revocation of parts is a key that consists of the directory's partPrefix, and a pointer.NameClass or one of these.
const (
	allClasses pointer.NameClass = 0xfffe
	allParts   pointer.NameClass = 0xffff
)

// partPrefix is the start of a directory's identity, with its last byte inverted. No file's identity starts with it.
type partPrefix [ringpb.IdentitySize - ringpb.NameClassSize]byte

func getPartPrefix(directory id.Identity) partPrefix {
	prefix := partPrefix(directory[:])
	prefix[len(prefix)-1] ^= 0xff
	return prefix
}

func getPartKey(directory id.Identity, part pointer.NameClass) id.Identity {
	prefix := getPartPrefix(directory)
	return id.Identity(binary.BigEndian.AppendUint16(prefix[:], uint16(part)))
}

func splitPartKey(key id.Identity) (partPrefix, pointer.NameClass) {
	return partPrefix(key[:]), pointer.NameClass(binary.BigEndian.Uint16(key[len(partPrefix{}):]))
}

// classSet has one bit for each class, the lowest bit of a byte first.
type classSet [pointer.NameClassCount / 8]byte

var fullClassSet = classSet(slices.Repeat([]byte{0xff}, len(classSet{})))

func (s *classSet) contains(class pointer.NameClass) bool { return s[class/8]&(1<<(class%8)) != 0 }

func (s *classSet) add(class pointer.NameClass) { s[class/8] |= 1 << (class % 8) }

func (s *classSet) addSet(other *classSet) {
	for index, bits := range other {
		s[index] |= bits
	}
}

// remove takes a class, allClasses or allParts.
func (s *classSet) remove(part pointer.NameClass) {
	if part >= pointer.NameClassCount {
		*s = classSet{}
	} else {
		s[part/8] &^= 1 << (part % 8)
	}
}

// listClasses yields the elements of a packed field. It ignores an incomplete one, and the bits beyond a class.
func listClasses(packed []byte) iter.Seq[pointer.NameClass] {
	return func(yield func(pointer.NameClass) bool) {
		for len(packed) >= ringpb.NameClassSize && yield(pointer.NameClass(binary.BigEndian.Uint16(packed)%pointer.NameClassCount)) {
			packed = packed[ringpb.NameClassSize:]
		}
	}
}
