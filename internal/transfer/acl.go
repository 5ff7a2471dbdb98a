package transfer

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// The tree stores no ACL, and the mode of a file with one overstates its rights: the group's bits are those of the mask, and a
// user whom an entry names falls back on the group or on others. So a copy gets only the bits that no such user is denied.

const (
	posixACLXattrName = "system.posix_acl_access"
	nfs4ACLXattrName  = "system.nfs4_acl"

	groupBits, othersBits = 0o070, 0o007
)

// aclDecoders return the group's and others' bits of mode that an ACL denies to some user, and all of them for a malformed one.
var aclDecoders = map[string]func(acl []byte, mode, ownerID uint32) uint32{posixACLXattrName: decodePOSIXDenials, nfs4ACLXattrName: decodeNFS4Denials}

// decodePOSIXDenials reads the format of linux/posix_acl_xattr.h. The group's bits of mode are the mask.
func decodePOSIXDenials(acl []byte, mode, ownerID uint32) (deniedMode uint32) {
	const (
		headerSize, entrySize, formatVersion  = 4, 8, 2
		tagNamedUser, tagGroup, tagNamedGroup = 0x02, 0x04, 0x08
	)
	order := binary.LittleEndian
	if len(acl)%entrySize != headerSize || order.Uint32(acl) != formatVersion {
		return groupBits | othersBits
	}
	for entry := acl[headerSize:]; len(entry) > 0; entry = entry[entrySize:] {
		deniedBits := othersBits &^ (uint32(order.Uint16(entry[2:])) & (mode >> 3))
		switch tag := order.Uint16(entry); {
		case tag == tagNamedUser && order.Uint32(entry[4:]) != ownerID:
			deniedMode |= deniedBits<<3 | deniedBits
		case tag == tagGroup:
			deniedMode |= deniedBits << 3
		case tag == tagNamedGroup: // A member of the file's group keeps that group's rights.
			deniedMode |= deniedBits
		}
	}
	return deniedMode
}

// decodeNFS4Denials reads the XDR of an array of nfsace4 (RFC 7530). For each right, the first entry that matches a user decides.
func decodeNFS4Denials(acl []byte, _, _ uint32) (deniedMode uint32) {
	const (
		countSize, fixedEntrySize       = 4, 16
		typeAllow, typeDeny             = 0, 1
		flagInheritOnly                 = 0x08
		readData, writeData, executeBit = 0x01, 0x02, 0x20
	)
	order := binary.BigEndian
	var allowedMode uint32
	for entry := acl[min(countSize, len(acl)):]; len(entry) >= fixedEntrySize; {
		entryType, flags, rights, whoLength := order.Uint32(entry), order.Uint32(entry[4:]), order.Uint32(entry[8:]), int(order.Uint32(entry[12:]))
		if entry = entry[fixedEntrySize:]; whoLength > len(entry) {
			break
		}
		who := string(entry[:whoLength])
		entry = entry[min((whoLength+3)&^3, len(entry)):]
		bits := rights&readData<<2 | rights&writeData | rights&executeBit>>5
		switch classBits := bits<<3 | bits; {
		case flags&flagInheritOnly != 0 || who == "OWNER@":
		case entryType == typeAllow && who == "EVERYONE@":
			allowedMode |= classBits &^ deniedMode
		case entryType == typeAllow && who == "GROUP@":
			allowedMode |= classBits & groupBits &^ deniedMode
		case entryType == typeDeny && who == "GROUP@":
			deniedMode |= classBits & groupBits
		case entryType == typeDeny:
			deniedMode |= classBits
		}
	}
	return (groupBits | othersBits) &^ allowedMode
}

// FindACLDeniedMode returns the bits of the mode of file that its ACL denies to some user.
func FindACLDeniedMode(file *os.File) (uint32, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return 0, err
	}
	entry := Entry{TransferEntry: encodeStatus(&status)}
	for name := range aclDecoders {
		if err := entry.readACL(name, func(buffer []byte) (int, error) { return unix.Fgetxattr(int(file.Fd()), name, buffer) }); err != nil {
			return 0, err
		}
	}
	return entry.AclDeniedMode, nil
}

// readACL clears the bits of the entry's mode that the extended attribute name denies, if the file has that.
func (e *Entry) readACL(name string, read func(buffer []byte) (int, error)) error {
	acl, err := readSizedValue(read)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) || len(acl) == 0 && err == nil { // NFS lists the name for every file.
		return nil
	}
	e.AclDeniedMode |= e.Mode & aclDecoders[name](acl, e.Mode, e.Uid)
	e.Mode, e.HasDroppedXattrs = e.Mode&^e.AclDeniedMode, true
	return err
}

// readOpenEntry completes entry with the extended attributes and the ACL of an open file.
func readOpenEntry(descriptor int, entry *localapipb.TransferEntry) (Entry, error) {
	completed := Entry{TransferEntry: entry}
	err := completed.readXattrs(getDescriptorPath(descriptor), unix.Listxattr, unix.Getxattr)
	return completed, err
}
