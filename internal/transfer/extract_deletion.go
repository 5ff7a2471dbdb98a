package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/pumalo/pumalo/internal/errkind"
)

// foldName has one result for all spellings that a file system can take for one name: those that differ in case, in Unicode
// normalization, or in the trailing dots and spaces that SMB and FAT ignore.
func foldName(name string) string {
	return norm.NFD.String(cases.Fold().String(norm.NFD.String(strings.TrimRight(name, ". "))))
}

// noteMissingNames records the local names of a complete directory that the export lacks.
func (x *Extractor) noteMissingNames(directory *localDirectory) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for name := range directory.olderNames {
		if !directory.exportedNames[name] && !directory.foldedAliases[foldName(name)] {
			x.missingPaths = append(x.missingPaths, path.Join(string(directory.event.Path), name))
		}
	}
}

// DeleteMissing follows a successful Run with ListsMissing. It removes the local entries that the export lacks, unless they have changed
// since Run began. It follows no symlink, and enters no other mount.
func (x *Extractor) DeleteMissing(ctx context.Context, onDeletion func(relativePath string)) error {
	if len(x.missingPaths) == 0 {
		return nil
	}
	top, err := unix.Open(x.Directory, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %q: %w", x.Directory, err)
	}
	defer unix.Close(top)
	slices.Sort(x.missingPaths)
	deletion := localDeletion{Extractor: x, onDeletion: onDeletion}
	for _, relativePath := range x.missingPaths {
		directoryPath, _ := path.Split(relativePath)
		parent, err := openBelow(top, directoryPath)
		if err != nil {
			x.OnProblem(relativePath, fmt.Errorf("not deleted: %w", err))
			continue
		}
		deletion.deleteEntry(ctx, parent, relativePath)
		_ = unix.Close(parent) // It was only searched.
	}
	return ctx.Err()
}

type localDeletion struct {
	*Extractor
	onDeletion func(relativePath string)
}

// deleteEntry reports whether the entry is gone.
func (d localDeletion) deleteEntry(ctx context.Context, parent int, relativePath string) bool {
	var status unix.Statx_t
	name, flags := path.Base(relativePath), 0
	err := unix.Statx(parent, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS, &status)
	switch {
	case ctx.Err() != nil:
		return false
	case err != nil:
	case status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0:
		err = errkind.NotPermitted.Errorf("it is a mount point")
	case status.Mode&unix.S_IFMT == unix.S_IFDIR:
		var isEmpty bool
		if isEmpty, err = d.deleteEntries(ctx, parent, relativePath, uint32(status.Mode)); err == nil && !isEmpty {
			return false
		}
		flags, relativePath = unix.AT_REMOVEDIR, relativePath+"/"
	case d.isChangedSinceStart(status.Mtime) && d.isChangedSinceStart(status.Ctime):
		err = errkind.NotPermitted.Errorf("it was modified during the export")
	}
	if err == nil && !d.IsDryRun {
		err = unix.Unlinkat(parent, name, flags)
	}
	if err == nil {
		d.onDeletion(relativePath)
	} else if !errors.Is(err, unix.ENOENT) {
		d.OnProblem(relativePath, fmt.Errorf("not deleted: %w", err))
		return false
	}
	return true
}

func (d localDeletion) isChangedSinceStart(timestamp unix.StatxTimestamp) bool {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec)).After(d.startTime)
}

// deleteEntries reports whether it has emptied the directory at relativePath, which has mode.
func (d localDeletion) deleteEntries(ctx context.Context, parent int, relativePath string, mode uint32) (isEmpty bool, err error) {
	descriptor, err := unix.Openat(parent, path.Base(relativePath), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	directory := os.NewFile(uintptr(descriptor), relativePath)
	defer directory.Close()
	// An export also creates read-only directories.
	if mode&ownerBits != ownerBits && !d.IsDryRun && unix.Fchmod(descriptor, mode|ownerBits) == nil {
		defer func() { _ = unix.Fchmod(descriptor, mode) }() // The caller owns it.
	}
	names, err := directory.Readdirnames(-1)
	slices.Sort(names)
	isEmpty = true
	for _, name := range names {
		if name != fetchRecordFileName {
			isEmpty = d.deleteEntry(ctx, descriptor, relativePath+"/"+name) && isEmpty
		}
	}
	if isEmpty && err == nil && !d.IsDryRun {
		_ = unix.Unlinkat(descriptor, fetchRecordFileName, 0) // Most directories have none.
	}
	return isEmpty, err
}
