package transfer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// The mode of a file with an ACL overstates its rights. So a copy that cannot have the ACL gets only the bits that no user is denied.

const (
	nfs4ACLXattrName = "system.nfs4_acl"

	groupBits, othersBits = 0o070, 0o007
)

func isACLName(name string) bool { return acl.IsName(name) || name == nfs4ACLXattrName }

// decodeNFS4Denials returns the group's and others' bits of a mode that an ACL denies to some user, and all of them for a malformed one.
// It reads the XDR of an array of nfsace4 (RFC 7530). For each right, the first entry that matches a user decides.
func decodeNFS4Denials(value []byte) (deniedMode uint32) {
	const (
		countSize, fixedEntrySize       = 4, 16
		typeAllow, typeDeny             = 0, 1
		flagInheritOnly                 = 0x08
		readData, writeData, executeBit = 0x01, 0x02, 0x20
	)
	order := binary.BigEndian
	var allowedMode uint32
	for entry := value[min(countSize, len(value)):]; len(entry) >= fixedEntrySize; {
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
	for _, name := range [...]string{acl.AccessName, nfs4ACLXattrName} {
		if err := entry.readACL(name, func(buffer []byte) (int, error) { return unix.Fgetxattr(int(file.Fd()), name, buffer) }); err != nil {
			return 0, err
		}
	}
	return entry.AclDeniedMode, nil
}

// readACL adds the ACL in the extended attribute name to the entry, if the file has that. It clears the bits of the mode that it denies.
func (e *Entry) readACL(name string, read func(buffer []byte) (int, error)) error {
	value, err := readSizedValue(read)
	switch {
	case errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) || len(value) == 0 && err == nil: // NFS lists the name for every file.
		return nil
	case name == nfs4ACLXattrName:
		e.dropACL(decodeNFS4Denials(value))
	case err == nil:
		if parsed, parseErr := acl.Parse(value); parseErr != nil { // It may be too large.
			e.dropACL(groupBits | othersBits)
		} else {
			e.SetACL(name, parsed)
		}
	}
	return err
}

func (e *Entry) dropACL(deniedMode uint32) {
	e.AclDeniedMode |= e.Mode & deniedMode
	e.Mode, e.HasDroppedXattrs = e.Mode&^e.AclDeniedMode, true
}

// writeACLs gives the file at path, which has the mode of entry already, exactly its ACLs. It reports whether the file system has refused one.
func writeACLs(path string, entry *localapipb.TransferEntry) (isDropped bool, err error) {
	if len(entry.AccessAcl)+len(entry.DefaultAcl) == 0 {
		return false, nil
	}
	accessACL := entry.AccessAcl
	if len(accessACL) == 0 {
		accessACL = acl.NewMinimal(entry.Mode)
	}
	if err = unix.Setxattr(path, acl.AccessName, accessACL, 0); err == nil && getType(entry) == unix.S_IFDIR {
		if len(entry.DefaultAcl) > 0 {
			err = unix.Setxattr(path, acl.DefaultName, entry.DefaultAcl, 0)
		} else if err = unix.Removexattr(path, acl.DefaultName); errors.Is(err, unix.ENODATA) {
			err = nil
		}
	}
	if isXattrRefusal(err) || errors.Is(err, unix.EINVAL) { // A user namespace refuses an ID that it does not map.
		return entry.HasACLs(), nil
	}
	return false, os.NewSyscallError("set the ACL", err)
}

// readAccessACL returns that of the file at path, which is empty if the file or its file system has none.
func readAccessACL(path string) (acl.ACL, error) {
	value, err := readSizedValue(func(buffer []byte) (int, error) { return unix.Getxattr(path, acl.AccessName, buffer) })
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	return value, os.NewSyscallError("read the ACL", err)
}

// CopyAccessACL gives file, which is to get mode, the access ACL of the file at sourcePath. If that has none, it removes an inherited one.
func CopyAccessACL(file *os.File, sourcePath string, mode uint32) error {
	path := getDescriptorPath(int(file.Fd()))
	source, sourceErr := readAccessACL(sourcePath)
	inherited, err := readAccessACL(path)
	if err = cmp.Or(sourceErr, err); err != nil || len(source)+len(inherited) == 0 {
		return err
	}
	if len(source) == 0 {
		source = acl.NewMinimal(mode)
	}
	return os.NewSyscallError("set the ACL", unix.Setxattr(path, acl.AccessName, source.WithMode(mode), 0))
}

// getExpectedMode returns the mode that writeACLs leaves on the open file, and false if the file has another access ACL than entry states.
func getExpectedMode(descriptor int, entry *localapipb.TransferEntry) (mode uint32, hasSameACL bool) {
	if len(entry.AccessAcl) == 0 {
		return entry.Mode, true
	}
	local, err := readSizedValue(func(buffer []byte) (int, error) { return unix.Fgetxattr(descriptor, acl.AccessName, buffer) })
	switch {
	case errors.Is(err, unix.ENOTSUP):
		return entry.Mode, true
	case errors.Is(err, unix.ENODATA):
		return entry.Mode, !entry.HasACLs()
	}
	return entry.Mode | entry.AclDeniedMode, bytes.Equal(local, entry.AccessAcl)
}

// readOpenEntry completes entry with the extended attributes and the ACL of an open file.
func readOpenEntry(descriptor int, entry *localapipb.TransferEntry) (Entry, error) {
	completed := Entry{TransferEntry: entry}
	err := completed.readXattrs(getDescriptorPath(descriptor), unix.Listxattr, unix.Getxattr)
	return completed, err
}

func supportsACLs(descriptor int) bool {
	_, err := unix.Fgetxattr(descriptor, acl.AccessName, nil)
	return !errors.Is(err, unix.ENOTSUP)
}
