// Package version defines the immutable, hash-named versions of files and directories: their root blocks, file trees
// and directory B-trees. It reads blocks through a Getter and writes them through a Putter, and has no network code.
// docs/formats/version.md describes the stored format.
package version

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

// MaxXattrBytes limits the names and values of one version's extended attributes, taken together.
const MaxXattrBytes = 64 << 10

// Xattr is an extended attribute.
type Xattr struct {
	Name  string
	Value []byte
}

// Root is the root block of a version; its hash is the version ID. Roots that a Store returns are shared: to change
// one, copy the struct, and replace Xattrs and Links instead of modifying them.
type Root struct {
	Identity id.Identity
	Sequence uint64
	Parent   id.Version // the previous version of this identity

	// ContentSequence is the Sequence of the version that last changed Content.
	ContentSequence uint64
	// Replaced is, for a file that was renamed onto a path, the version that it replaced there.
	Replaced id.Version

	Kind                Kind
	Mode                uint32 // permission bits, at most 07777
	UID, GID, LinkCount uint32
	Device              uint64

	AccessTime, ModifyTime, ChangeTime time.Time

	ParentDirectory id.Identity // zero for a file with several names, or whose directory is not recorded
	Xattrs          []Xattr     // sorted by name
	Author, Host    string
	Content         Content

	// Links, sorted by directory, has the recorded names of a file with several.
	Links []Link
	// Origin lasts as long as the restored content.
	Origin Origin

	// Annotation is nil in most roots.
	Annotation *Annotation

	// Nonce, unless it is zero, only makes the version ID fall into a chosen bucket. The next version does not inherit it.
	Nonce uint32

	// IsLost marks the result of NewPlaceholder and its copies, which cannot be stored.
	IsLost bool

	// Delegation is nil except in some directories.
	Delegation *Delegation
}

func (r *Root) getFormatVersion() byte {
	if r.Delegation != nil {
		return delegationFormatVersion
	}
	if r.hasPlacement() {
		return placementFormatVersion
	}
	return r.Content.getFormatVersion()
}

// HasSameAttributes reports whether r and other have the same owner, group, mode and extended attributes, apart from their lineages.
func (r *Root) HasSameAttributes(other *Root) bool {
	return r.UID == other.UID && r.GID == other.GID && r.Mode == other.Mode &&
		slices.EqualFunc(r.listOtherXattrs(), other.listOtherXattrs(), func(a, b Xattr) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) })
}

// Encode returns the root block:
//
//	"PMLR" | format version (1) | identity (16) | parent (32) | replaced (32) | parent directory (16)
//	sequence | content sequence | kind | mode | uid | gid | link count | device                (uvarints)
//	access, modify and change time                              (each 8 bytes of seconds, 4 of nanoseconds)
//	author | host | xattr count | (name | value)...                       (uvarint length, then the bytes)
//	annotation, between host and xattr count, if it is flagged                  (see Annotation.appendTo)
//	content                                                                        (see Content.appendTo)
//	delegation, in format version 3                                             (see Delegation.appendTo)
//	links and origin, in format version 4                                      (see Root.appendPlacement)
//	nonce, if it is flagged                                                             (see appendNonce)
//
// It does not validate r; Store.PutRoot does.
func (r *Root) Encode() []byte {
	buffer := append(append(make([]byte, 0, 256+r.Content.getSizeEstimate()), rootMagic...), r.getFormatVersion())
	buffer = append(buffer, r.Identity[:]...)
	buffer = append(buffer, r.Parent[:]...)
	buffer = append(buffer, r.Replaced[:]...)
	buffer = append(buffer, r.ParentDirectory[:]...)
	for _, value := range [...]uint64{r.Sequence, r.ContentSequence, uint64(r.Kind), uint64(r.Mode), uint64(r.UID),
		uint64(r.GID), uint64(r.LinkCount), r.Device} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = appendTime(appendTime(appendTime(buffer, r.AccessTime), r.ModifyTime), r.ChangeTime)
	buffer = r.Annotation.appendTo(appendBytes(appendBytes(buffer, r.Author), r.Host))
	buffer = binary.AppendUvarint(buffer, uint64(len(r.Xattrs)))
	for _, xattr := range r.Xattrs {
		buffer = appendBytes(appendBytes(buffer, xattr.Name), xattr.Value)
	}
	return appendNonce(r.appendPlacement(r.Delegation.appendTo(r.Content.appendTo(buffer))), r.Nonce)
}

// DecodeRoot decodes a root block. The result does not alias block.
func DecodeRoot(block []byte) (*Root, error) {
	d := newDecoder(block, rootMagic, "version root", formatVersion, patchFormatVersion, delegationFormatVersion, placementFormatVersion, logFormatVersion)
	r := new(Root)
	d.readInto(r.Identity[:])
	d.readInto(r.Parent[:])
	d.readInto(r.Replaced[:])
	d.readInto(r.ParentDirectory[:])
	r.Sequence = d.readUvarint("sequence", math.MaxUint64)
	r.ContentSequence = d.readUvarint("content sequence", math.MaxUint64)
	r.Kind = d.readKind()
	r.Mode = uint32(d.readUvarint("mode", 0o7777))
	r.UID, r.GID, r.LinkCount = d.readUint32("uid"), d.readUint32("gid"), d.readUint32("link count")
	r.Device = d.readUvarint("device", math.MaxUint64)
	r.AccessTime, r.ModifyTime, r.ChangeTime = d.readTime(), d.readTime(), d.readTime()
	r.Author = string(d.readBytes("author length", len(block)))
	r.Host = string(d.readBytes("host length", len(block)))
	r.Annotation = d.readAnnotation()
	r.Xattrs = d.readXattrs()
	r.Content = d.readContent(r.Kind)
	if d.err == nil && getBlockFormatVersion(block) == delegationFormatVersion && r.Kind == KindDirectory {
		r.Delegation = d.readDelegation()
	}
	if d.err == nil && getBlockFormatVersion(block) == placementFormatVersion && r.Kind != KindDirectory {
		d.readPlacement(r)
	}
	r.Nonce = d.readNonce()
	if d.err == nil && getBlockFormatVersion(block) != r.getFormatVersion() {
		d.fail("format version is %d, and the content has version %d", getBlockFormatVersion(block), r.getFormatVersion())
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	return r, nil
}

func (d *decoder) readXattrs() []Xattr {
	var xattrs []Xattr
	previousName, totalBytes := "", 0
	for range d.readCount("xattr count", 3) {
		name := string(d.readBytes("xattr name length", MaxNameLength))
		value := bytes.Clone(d.readBytes("xattr value length", MaxXattrBytes))
		if name <= previousName {
			d.fail("xattr name %q does not sort after %q", name, previousName)
		}
		if totalBytes += len(name) + len(value); totalBytes > MaxXattrBytes {
			d.fail("xattrs have more than %d bytes", MaxXattrBytes)
		}
		if d.err != nil {
			return nil
		}
		xattrs, previousName = append(xattrs, Xattr{Name: name, Value: value}), name
	}
	return xattrs
}
