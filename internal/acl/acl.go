// Package acl implements POSIX access control lists as ext4 does: their format, their evaluation and their inheritance. See
// docs/formats/version.md and journal/acls.md.
//
// A version stores its ACLs as extended attributes. The stored access ACL has no permissions in the entries of the owner, the
// mask and others, because Root.Mode has those. So a change of the mode needs no change of the ACL.
package acl

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// The names of the extended attributes.
const (
	AccessName  = "system.posix_acl_access"
	DefaultName = "system.posix_acl_default"
)

// IsName reports whether name is AccessName or DefaultName.
func IsName(name string) bool { return name == AccessName || name == DefaultName }

// ACL has the format of linux/posix_acl_xattr.h. It is empty if there is none, and never modified in place.
type ACL []byte

const (
	formatVersion, headerSize, entrySize = 2, 4, 8
	// maxSize is the largest ACL that the kernel reads through FUSE.
	maxSize     = 4096
	undefinedID = math.MaxUint32

	allPermissions        = 0o7
	permissionBits        = 0o777
	groupBits, othersBits = 0o070, 0o007
)

// The tags of entries, in their required order.
const (
	tagOwner uint16 = 1 << iota
	tagUser
	tagOwningGroup
	tagGroup
	tagMask
	tagOthers
)

type entry struct {
	tag             uint16
	permissions, id uint32
}

func (a ACL) listEntries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		order := binary.LittleEndian
		for offset := headerSize; offset+entrySize <= len(a); offset += entrySize {
			if !yield(entry{order.Uint16(a[offset:]), uint32(order.Uint16(a[offset+2:])), order.Uint32(a[offset+4:])}) {
				return
			}
		}
	}
}

func newHeader() ACL { return binary.LittleEndian.AppendUint32(nil, formatVersion) }

func (a ACL) appendEntry(added entry) ACL {
	order := binary.LittleEndian
	if added.tag != tagUser && added.tag != tagGroup {
		added.id = undefinedID
	}
	return order.AppendUint32(order.AppendUint16(order.AppendUint16(a, added.tag), uint16(added.permissions)), added.id)
}

// Parse validates the value of an extended attribute as the kernel does. A value without entries gives no ACL.
func Parse(value []byte) (ACL, error) {
	switch {
	case len(value) == 0:
		return nil, nil
	case len(value) > maxSize:
		return nil, errkind.TooLarge.Errorf("the ACL has %d entries; the limit is %d", (len(value)-headerSize)/entrySize, (maxSize-headerSize)/entrySize)
	case len(value)%entrySize != headerSize || binary.LittleEndian.Uint32(value) != formatVersion:
		return nil, errkind.Invalid.Errorf("the ACL of %d bytes is not in format version %d", len(value), formatVersion)
	case len(value) == headerSize:
		return nil, nil
	}
	parsed := newHeader()
	var seenTags uint16
	for next := range ACL(value).listEntries() {
		isNamed := next.tag == tagUser || next.tag == tagGroup
		isInOrder := next.tag > seenTags || isNamed && seenTags < next.tag<<1
		if !isInOrder || next.tag > tagOthers || next.tag&(next.tag-1) != 0 || next.permissions > allPermissions || isNamed && next.id == undefinedID {
			return nil, errkind.Invalid.Errorf("the ACL has an invalid or misplaced entry with tag %#x, permissions %#o and ID %d", next.tag, next.permissions, next.id)
		}
		parsed, seenTags = parsed.appendEntry(next), seenTags|next.tag
	}
	requiredTags := tagOwner | tagOwningGroup | tagOthers
	if seenTags&(tagUser|tagGroup) != 0 {
		requiredTags |= tagMask
	}
	if missingTags := requiredTags &^ seenTags; missingTags != 0 {
		return nil, errkind.Invalid.Errorf("the ACL lacks the entries with tags %#x", missingTags)
	}
	return parsed, nil
}

// NewMinimal returns the ACL that is equivalent to mode.
func NewMinimal(mode uint32) ACL {
	return newHeader().appendEntry(entry{tag: tagOwner}).appendEntry(entry{tag: tagOwningGroup}).appendEntry(entry{tag: tagOthers}).WithMode(mode)
}

// IsExtended reports whether the ACL has more than a mode can express. It then has a mask.
func (a ACL) IsExtended() bool { return len(a) > headerSize+3*entrySize }

// getModeShift returns the position in a mode of the permissions of the entry with tag, if a mode has those.
func (a ACL) getModeShift(tag uint16) (shift int, isInMode bool) {
	switch tag {
	case tagOwner:
		return 6, true
	case tagMask:
		return 3, true
	case tagOwningGroup:
		return 3, !a.IsExtended()
	}
	return 0, tag == tagOthers
}

// GetMode returns the permission bits that correspond to the ACL.
func (a ACL) GetMode() (mode uint32) {
	for next := range a.listEntries() {
		if shift, isInMode := a.getModeShift(next.tag); isInMode {
			mode |= next.permissions << shift
		}
	}
	return mode
}

// WithMode returns the ACL as it is after a chmod to mode.
func (a ACL) WithMode(mode uint32) ACL {
	return a.mapPermissions(func(next entry) uint32 {
		if shift, isInMode := a.getModeShift(next.tag); isInMode {
			return mode >> shift & allPermissions
		}
		return next.permissions
	})
}

// HashEntries returns a hash of the ACL that chmod does not change.
func (a ACL) HashEntries() uint64 {
	hash := id.HashBlock(a.WithMode(0))
	return binary.BigEndian.Uint64(hash[:])
}

// LimitOwningGroup returns the ACL in which the file's group has no permission that others lack in mode.
func (a ACL) LimitOwningGroup(mode uint32) ACL {
	return a.mapPermissions(func(next entry) uint32 {
		if next.tag == tagOwningGroup {
			return next.permissions & mode
		}
		return next.permissions
	})
}

func (a ACL) mapPermissions(getPermissions func(entry) uint32) ACL {
	if len(a) == 0 {
		return nil
	}
	changed := append(make(ACL, 0, len(a)), a[:headerSize]...)
	for next := range a.listEntries() {
		next.permissions = getPermissions(next)
		changed = changed.appendEntry(next)
	}
	return changed
}
