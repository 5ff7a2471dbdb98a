package transfer

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

var errBytesDiffer = errors.New("the local file has other bytes")

// compareRegularFile reports whether the file in parent has the content and attributes that writing event would give it.
// Equal sizes and times prove nothing: reproducible builds give every file one time.
func (x *Extractor) compareRegularFile(ctx context.Context, parent int, event *localapipb.StreamEvent) (bool, error) {
	descriptor, err := unix.Openat(parent, string(event.Entry.Name), unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, nil // An unreadable file counts as different.
	}
	file := os.NewFile(uintptr(descriptor), string(event.Entry.Name))
	defer file.Close()
	if !hasAttributes(descriptor, event.Entry) {
		return false, nil
	}
	var offset int64
	var buffer []byte
	compareNext := func(data []byte) error {
		buffer = slices.Grow(buffer[:0], len(data))[:len(data)]
		if ReadFull(file, buffer, offset) != nil || !bytes.Equal(buffer, data) {
			return errBytesDiffer
		}
		offset += int64(len(data))
		return nil
	}
	if len(event.Version) == 0 {
		return compareNext(event.Data) == nil, nil
	}
	for _, extent := range event.Extents {
		if !isZero(file, offset, extent.Offset) {
			return false, nil
		}
		offset = extent.Offset
		if err := x.ReadExtent(ctx, event.Version, extent, compareNext); errors.Is(err, errBytesDiffer) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return isZero(file, offset, event.Entry.Size), nil
}

// isZero reports whether file has only zeros from offset up to end. It skips holes.
func isZero(file *os.File, offset, end int64) bool {
	var page [holeSize]byte
	for ; offset < end; offset += min(holeSize, end-offset) {
		if dataOffset, err := file.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) || dataOffset >= end {
			return true
		} else if err == nil {
			offset = dataOffset
		}
		if data := page[:min(holeSize, end-offset)]; ReadFull(file, data, offset) != nil || !bytes.Equal(data, zeros[:len(data)]) {
			return false
		}
	}
	return true
}

// hasAttributes reports whether the open file has those permissions and extended attributes of entry that setAttributes could give it.
func hasAttributes(descriptor int, entry *localapipb.TransferEntry) bool {
	var status unix.Stat_t
	mode, hasSameACL := getExpectedMode(descriptor, entry)
	if !hasSameACL || unix.Fstat(descriptor, &status) != nil || !matchesStatus(entry, &status) || (status.Mode^mode)&0o777 != 0 {
		return false
	}
	if status.Gid != entry.Gid && canSetGroup(entry.Gid) {
		return false
	}
	if isRoot && (status.Uid != entry.Uid || status.Mode != mode) {
		return false
	}
	if _, err := unix.Fgetxattr(descriptor, fetchRecordXattrName, nil); errors.Is(err, unix.ENOTSUP) {
		return true
	}
	local, err := readOpenEntry(descriptor, &localapipb.TransferEntry{})
	if err != nil {
		return false
	}
	slices.SortFunc(local.Xattrs, func(a, b *localapipb.Xattr) int { return bytes.Compare(a.Name, b.Name) })
	return slices.EqualFunc(local.Xattrs, entry.Xattrs, func(a, b *localapipb.Xattr) bool { return proto.Equal(a, b) })
}
