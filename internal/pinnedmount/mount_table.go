package pinnedmount

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount"
)

// tableEntry is a pinned mount in the kernel's mount table.
type tableEntry struct {
	*mountinfo.Info
	index id.CommitIndex
}

// mountStack has the pinned mounts at one directory, lowest first. A restored mount covers a dead one.
type mountStack []tableEntry

// listStacks returns the pinned mounts of the peer at socketPath by directory.
func listStacks(socketPath string) (map[string]mountStack, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mount.FileSystemType))
	stacks := make(map[string]mountStack)
	// Any user can give a FUSE mount any source, but the kernel records who mounted it.
	ownOption := fmt.Sprintf(",user_id=%d,", os.Geteuid())
	for _, info := range mounts { // in the order of mounting
		suffix, hasSocket := strings.CutPrefix(info.Source, socketPath+"@")
		index, err := strconv.ParseUint(suffix, 10, 64)
		if !hasSocket || err != nil || info.Root != "/" || !strings.Contains(info.VFSOptions, ownOption) {
			continue
		}
		// Propagation can list one mount twice at the same path.
		if stack := stacks[info.Mountpoint]; !slices.ContainsFunc(stack, func(known tableEntry) bool { return known.Minor == info.Minor }) {
			stacks[info.Mountpoint] = append(stack, tableEntry{info, id.CommitIndex(index)})
		}
	}
	return stacks, err
}

func findStack(socketPath, directory string) (mountStack, error) {
	stacks, err := listStacks(socketPath)
	if err == nil && stacks[directory] == nil {
		err = errkind.NotFound.Errorf("%q is not a pinned mount of the peer at %q", directory, socketPath)
	}
	return stacks[directory], err
}

func (s mountStack) getTop() tableEntry { return s[len(s)-1] }

func (s mountStack) detach() error {
	for _, entry := range slices.Backward(s) {
		if err := entry.detach(); err != nil {
			return err
		}
	}
	return nil
}

func (e tableEntry) detach() error {
	if os.Geteuid() != 0 {
		if err := mount.Detach(e.Mountpoint); err != nil {
			return err
		}
		return mount.ReleaseMountPoint(e.Mountpoint)
	}
	root, err := e.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	return os.NewSyscallError("umount", unix.Unmount(getDescriptorPath(root), unix.MNT_DETACH))
}

// openRoot fails unless the entry is the top mount at its path.
func (e tableEntry) openRoot() (*os.File, error) {
	root, err := openDirectory(e.Mountpoint, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	// AT_STATX_DONT_SYNC sends no FUSE request, which a dead mount could not answer.
	var status unix.Statx_t
	err = os.NewSyscallError("statx", unix.Statx(int(root.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status))
	if err == nil && (int(status.Dev_major) != e.Major || int(status.Dev_minor) != e.Minor) {
		err = errkind.Unavailable.Errorf("the pinned mount at %q was moved, or is covered by another mount", e.Mountpoint)
	}
	if err != nil {
		_ = root.Close()
		return nil, err
	}
	return root, nil
}
