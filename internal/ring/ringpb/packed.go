package ringpb

import (
	"encoding/binary"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// Sizes in bytes of the elements of packed fields.
const (
	IdentitySize  = len(id.Identity{})
	VersionSize   = len(id.Version{})
	SessionSize   = len(pointer.RequestID{}.Session)
	ConditionSize = IdentitySize + VersionSize
	SwapSize      = ConditionSize + VersionSize
	PointerSize   = VersionSize + 8 + 8
	NameClassSize = 2
)

// AppendPointer appends the packed form of value.
func AppendPointer(packed []byte, value pointer.Pointer) []byte {
	packed = append(packed, value.Version[:]...)
	packed = binary.BigEndian.AppendUint64(packed, uint64(value.Index))
	return binary.BigEndian.AppendUint64(packed, uint64(value.UnixNano))
}

// AppendIdentities appends the packed form of identities.
func AppendIdentities(packed []byte, identities []id.Identity) []byte {
	packed = slices.Grow(packed, len(identities)*IdentitySize)
	for i := range identities {
		packed = append(packed, identities[i][:]...)
	}
	return packed
}

// PackNameClasses returns the packed form of classes.
func PackNameClasses(classes []pointer.NameClass) (packed []byte) {
	for _, class := range classes {
		packed = binary.BigEndian.AppendUint16(packed, uint16(class))
	}
	return packed
}

// NameHashSize is the size of an element of a packed field of name hashes.
const NameHashSize = 4

// PackNameHashes encodes a packed field of name hashes.
func PackNameHashes(hashes []pointer.NameHash) (packed []byte) {
	for _, hash := range hashes {
		packed = binary.BigEndian.AppendUint32(packed, uint32(hash))
	}
	return packed
}

// UnpackPointers decodes a packed field of pointers.
func UnpackPointers(packed []byte) ([]pointer.Pointer, error) {
	return unpackElements(packed, PointerSize, func(data []byte) pointer.Pointer {
		return pointer.Pointer{
			Version:  id.Version(data),
			Index:    id.CommitIndex(binary.BigEndian.Uint64(data[VersionSize:])),
			UnixNano: int64(binary.BigEndian.Uint64(data[VersionSize+8:])),
		}
	})
}

// UnpackIdentities decodes a packed field of identities.
func UnpackIdentities(packed []byte) ([]id.Identity, error) {
	return unpackElements(packed, IdentitySize, func(data []byte) id.Identity { return id.Identity(data) })
}

// UnpackVersions decodes a packed field of version IDs.
func UnpackVersions(packed []byte) ([]id.Version, error) {
	return unpackElements(packed, VersionSize, func(data []byte) id.Version { return id.Version(data) })
}

func unpackElements[Element any](packed []byte, elementSize int, decode func([]byte) Element) ([]Element, error) {
	if err := checkPackedSize(packed, elementSize); err != nil || len(packed) == 0 {
		return nil, err
	}
	elements := make([]Element, len(packed)/elementSize)
	for i := range elements {
		elements[i] = decode(packed[i*elementSize:])
	}
	return elements, nil
}

func checkPackedSize(packed []byte, elementSize int) error {
	if len(packed)%elementSize != 0 {
		return errkind.Invalid.Errorf("packed field has %d bytes, expected a multiple of %d", len(packed), elementSize)
	}
	return nil
}
