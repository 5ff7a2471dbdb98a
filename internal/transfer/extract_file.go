package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

var isRoot = os.Geteuid() == 0

// writeFile creates anything but a directory under a temporary name, and renames it once it is complete.
func (x *Extractor) writeFile(ctx context.Context, top, directory *localDirectory, file pendingFile) error {
	name, parent := string(file.Entry.Name), directory.descriptor
	if name == fetchRecordFileName { // of a local directory that was copied through a mount
		return nil
	}
	if isSettled, err := x.checkExisting(ctx, top, parent, file); isSettled || err != nil {
		return err
	}
	if x.IsDryRun {
		return x.planFile(ctx, parent, file)
	}
	temporaryName := NewTemporaryName()
	err := x.createNode(ctx, top, parent, temporaryName, file)
	if err == nil {
		err = x.renameFile(parent, temporaryName, name)
	}
	if err != nil || len(file.Entry.LinkPath) > 0 { // A rename onto another name of the same file keeps both.
		_ = unix.Unlinkat(parent, temporaryName, 0) // it may not have been created
	}
	if errors.Is(err, unix.EEXIST) { // A concurrent export may have written the same file.
		if isSettled, err := x.checkExisting(ctx, top, parent, file); isSettled || err != nil {
			return err
		}
	}
	if err == nil {
		x.OnFile(file.StreamEvent, false)
	}
	return err
}

// planFile is the rest of writeFile in a dry run.
func (x *Extractor) planFile(ctx context.Context, parent int, file pendingFile) error {
	var status unix.Stat_t
	if unix.Fstatat(parent, string(file.Entry.Name), &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR {
		return unix.EISDIR
	}
	if len(file.Entry.LinkPath) > 0 {
		if err := file.waitForLinkSource(ctx); err != nil {
			return err
		}
	} else if file.link != nil {
		file.link.isPlanned = true
	}
	x.OnFile(file.StreamEvent, false)
	return nil
}

// checkExisting reports whether parent has a copy of file already. It fails if it has another file, which must stay.
func (x *Extractor) checkExisting(ctx context.Context, top *localDirectory, parent int, file pendingFile) (isCopy bool, err error) {
	var status unix.Stat_t
	if err := unix.Fstatat(parent, string(file.Entry.Name), &status, unix.AT_SYMLINK_NOFOLLOW); parent == absentDescriptor || errors.Is(err, unix.ENOENT) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	switch {
	case !matchesStatus(file.Entry, &status) || !hasSymlinkTarget(parent, file.Entry):
	case len(file.Entry.LinkPath) > 0:
		err = withLinkSource(ctx, top, file, func(directory int, name string) error {
			var source unix.Stat_t
			err := unix.Fstatat(directory, name, &source, unix.AT_SYMLINK_NOFOLLOW)
			isCopy = source.Dev == status.Dev && source.Ino == status.Ino
			return err
		})
	case getType(file.Entry) == unix.S_IFREG:
		isCopy, err = x.compareRegularFile(ctx, parent, file.StreamEvent)
	default:
		isCopy = true
	}
	if isCopy {
		x.OnFile(file.StreamEvent, true)
	} else if err == nil && !x.Overwrites {
		err = errkind.Exists.Errorf("the destination exists, and differs in type, content, permissions or modification time")
	}
	return isCopy, err
}

// hasSymlinkTarget is true for an entry that is not a symlink.
func hasSymlinkTarget(parent int, entry *localapipb.TransferEntry) bool {
	if getType(entry) != unix.S_IFLNK {
		return true
	}
	target := make([]byte, len(entry.SymlinkTarget)+1)
	length, err := unix.Readlinkat(parent, string(entry.Name), target)
	return err == nil && bytes.Equal(target[:length], entry.SymlinkTarget)
}

func (x *Extractor) renameFile(parent int, oldName, newName string) error {
	if !x.Overwrites {
		// NFS refuses the flag with EINVAL.
		if err := unix.Renameat2(parent, oldName, parent, newName, unix.RENAME_NOREPLACE); !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return unix.Renameat(parent, oldName, parent, newName)
}

func (x *Extractor) createNode(ctx context.Context, top *localDirectory, parent int, name string, file pendingFile) (err error) {
	entry := file.Entry
	switch {
	case len(entry.LinkPath) > 0:
		return createLink(ctx, top, parent, name, file)
	case getType(entry) == unix.S_IFREG:
		return x.createRegularFile(ctx, parent, name, file.StreamEvent)
	case getType(entry) == unix.S_IFLNK:
		err = unix.Symlinkat(string(entry.SymlinkTarget), parent, name)
	default:
		err = x.createSpecialFile(parent, name, entry)
	}
	if err == nil && isRoot {
		err = unix.Fchownat(parent, name, int(entry.Uid), int(entry.Gid), unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return err
	}
	if len(entry.Xattrs) > 0 {
		x.OnDroppedXattrs()
	}
	return unix.UtimesNanoAt(parent, name, getTimes(entry), unix.AT_SYMLINK_NOFOLLOW)
}

func (x *Extractor) createSpecialFile(parent int, name string, entry *localapipb.TransferEntry) error {
	if err := unix.Mknodat(parent, name, getType(entry), int(entry.Device)); err != nil {
		return err
	}
	// mknod applies the umask, and chmod by name would follow a symlink that replaced the file.
	descriptor, err := unix.Openat(parent, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return cmp.Or(unix.Chmod(getDescriptorPath(descriptor), entry.Mode&0o777), x.setACLs(descriptor, entry), unix.Close(descriptor))
}

func getDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

func createLink(ctx context.Context, top *localDirectory, parent int, name string, file pendingFile) error {
	return withLinkSource(ctx, top, file, func(directory int, sourceName string) error {
		return unix.Linkat(directory, sourceName, parent, name, 0)
	})
}

// waitForLinkSource fails if the first name of file was left out.
func (file pendingFile) waitForLinkSource(ctx context.Context) error {
	if file.link != nil {
		select {
		case <-file.link.done: // its run started before this one
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if file.link == nil || !file.link.isPresent {
		return errkind.Exists.Errorf("it is a hard link to %q, which was left out", file.Entry.LinkPath)
	}
	return nil
}

// withLinkSource waits for the first name of file, and calls use with it, unless a dry run has not written it. It follows no symlink.
func withLinkSource(ctx context.Context, top *localDirectory, file pendingFile, use func(directory int, name string) error) error {
	if err := file.waitForLinkSource(ctx); err != nil || file.link.isPlanned {
		return err
	}
	directoryPath, name := path.Split(string(file.Entry.LinkPath))
	directory, err := openBelow(top.descriptor, directoryPath)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return use(directory, name)
}

// openBelow returns an O_PATH descriptor of the directory at relativePath below top, without following a symlink.
func openBelow(top int, relativePath string) (int, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC
	directory, err := unix.Openat(top, ".", flags, 0)
	for name := range strings.FieldsFuncSeq(relativePath, func(character rune) bool { return character == '/' }) {
		if err != nil {
			break
		}
		parent := directory
		if directory, err = -1, unix.EINVAL; isValidName(name) {
			directory, err = unix.Openat(parent, name, flags, 0)
		}
		_ = unix.Close(parent) // It was only searched.
	}
	return directory, err
}

func (x *Extractor) createRegularFile(ctx context.Context, parent int, name string, event *localapipb.StreamEvent) error {
	descriptor, err := unix.Openat(parent, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), name)
	if err = x.writeContent(ctx, file, event); err == nil {
		err = x.setAttributes(descriptor, event.Entry)
	}
	return cmp.Or(err, file.Close())
}

func (x *Extractor) writeContent(ctx context.Context, file *os.File, event *localapipb.StreamEvent) error {
	if len(event.Version) == 0 {
		_, err := file.Write(event.Data)
		return err
	}
	return WriteExtents(file, event.Entry.Size, event.Extents, func(extent *localapipb.Extent, consume func([]byte) error) error {
		return x.ReadExtent(ctx, event.Version, extent, consume)
	})
}

func getTimes(entry *localapipb.TransferEntry) []unix.Timespec {
	return []unix.Timespec{{Sec: entry.AccessSeconds, Nsec: int64(entry.AccessNanoseconds)}, {Sec: entry.ModifySeconds, Nsec: int64(entry.ModifyNanoseconds)}}
}

// setAttributes sets those of an open file or directory. Only root sets the owner, and so only root's copy of a file
// keeps the set-user-ID and set-group-ID bits.
func (x *Extractor) setAttributes(descriptor int, entry *localapipb.TransferEntry) error {
	for _, xattr := range entry.Xattrs {
		if string(xattr.Name) == fetchRecordXattrName { // of a local directory that was copied through a mount
			continue
		}
		if err := unix.Fsetxattr(descriptor, string(xattr.Name), xattr.Value, 0); isXattrRefusal(err) {
			x.OnDroppedXattrs()
			break
		} else if err != nil {
			return fmt.Errorf("set extended attribute %q: %w", xattr.Name, err)
		}
	}
	mode := entry.Mode &^ unix.S_IFMT
	if isRoot {
		if err := unix.Fchown(descriptor, int(entry.Uid), int(entry.Gid)); err != nil {
			return fmt.Errorf("set owner: %w", err)
		}
	} else {
		_ = unix.Fchown(descriptor, -1, int(entry.Gid)) // A group that the caller is not in stays unset.
		if getType(entry) == unix.S_IFREG {
			mode &^= unix.S_ISUID | unix.S_ISGID
		}
	}
	if err := cmp.Or(unix.Fchmod(descriptor, mode), x.setACLs(descriptor, entry)); err != nil {
		return err
	}
	return unix.UtimesNano(getDescriptorPath(descriptor), getTimes(entry))
}

func (x *Extractor) setACLs(descriptor int, entry *localapipb.TransferEntry) error {
	isDropped, err := writeACLs(getDescriptorPath(descriptor), entry)
	if isDropped {
		x.OnDroppedXattrs()
	}
	return err
}
