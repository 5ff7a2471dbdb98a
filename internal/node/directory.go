package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const lockFileName = "lock"

// makePublicDirectory creates directory and its missing parents with mode 0755, whatever the umask, because the node may
// run as another user. Existing ones keep their modes.
func makePublicDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makePublicDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(os.Chmod(directory, 0o755), atomicfile.SyncDirectory(vfs.Default, filepath.Dir(directory)))
}

// makePrivateDirectory creates directory if necessary and restricts it to this process's user.
func makePrivateDirectory(directory string) error {
	if err := makePublicDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	// MkdirAll only refuses a path that is no directory.
	if err := cmp.Or(atomicfile.CreateDirectory(vfs.Default, directory), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	// A symbolic link in a shared directory such as /dev/shm could have been placed by another user.
	for _, stat := range []func(string) (fs.FileInfo, error){os.Lstat, os.Stat} {
		info, err := stat(directory)
		if err != nil {
			return err
		}
		if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && (owner != 0 || info.IsDir()) {
			return errkind.AccessDenied.Errorf("%s belongs to user ID %d, and this process has user ID %d: run it as the owner", directory, owner, os.Geteuid())
		}
	}
	return os.Chmod(directory, 0o700)
}

// lockDirectory makes directory private and excludes other processes from it until the returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := makePrivateDirectory(directory); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err == nil {
		return file, nil
	}
	_ = file.Close()
	if pid, _ := FindLockHolder(directory); pid != 0 {
		return nil, errkind.WouldBlock.Errorf("%s is in use by process %d: stop that node first", directory, pid)
	}
	return nil, fmt.Errorf("lock %s: %w", directory, err)
}

// FindLockHolder returns the ID of the process that uses a node's data or credentials directory, or zero.
// Unlike a recorded process ID, the answer cannot be out of date. A process that holds the lock must not call it,
// because closing any descriptor of the file releases the lock.
func FindLockHolder(directory string) (pid int, err error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	return int(lock.Pid), nil
}
