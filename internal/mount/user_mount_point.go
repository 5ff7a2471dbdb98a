package mount

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// The mount helper mounts only on a directory that its user may write to. So that no program finds the mount point in
// that state, it changes places with an inaccessible directory meanwhile. The kernel moves a mount point only for a
// process in whose mount namespace it is none, so a child in a namespace of its own moves it back.

const exchangerName = "mount-point-exchanger"

func init() {
	if len(os.Args) == 3 && os.Args[0] == exchangerName {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			os.Exit(0) // The parent needs no exchange.
		}
		if err := exchangeDirectories(os.Args[1], os.Args[2]); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

func exchangeDirectories(first, second string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: first, New: second, Err: err}
	}
	return nil
}

// mountAsUser lets mountAt mount on directory, whose owner has no permissions on it before and afterwards.
func mountAsUser(directory string, mountAt func(path string) error) error {
	covered, err := os.OpenFile(directory, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer covered.Close()
	coveredPath := fmt.Sprint("/proc/self/fd/", covered.Fd())
	if directory, err = os.Readlink(coveredPath); err != nil {
		return err
	}
	// Where the user cannot create a namespace or write to the parent, the directory is writable while the helper runs.
	path, moveBack, err := moveAside(directory)
	if err != nil {
		path, moveBack = directory, func() error { return nil }
	}
	const writeAndSearch = 0o300
	if err = setOwnerPermissions(coveredPath, writeAndSearch); err == nil {
		err = errors.Join(mountAt(path), setOwnerPermissions(coveredPath, 0))
	}
	return errors.Join(err, moveBack())
}

// moveAside replaces directory by an inaccessible one until moveBack, and returns its path meanwhile.
func moveAside(directory string) (path string, moveBack func() error, err error) {
	path = filepath.Join(filepath.Dir(directory), "."+filepath.Base(directory)+".mounting")
	_, _ = ReleaseMountPoint(path), unix.Rmdir(path) // A crash may have left it. Mkdir reports whether it remains.
	if err := os.Mkdir(path, 0); err != nil {
		return "", nil, err
	}
	exchanger := exec.Cmd{Path: "/proc/self/exe", Args: []string{exchangerName, path, directory}, Dir: "/", Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
		}}
	input, err := exchanger.StdinPipe()
	if err = cmp.Or(err, exchanger.Start()); err != nil {
		return "", nil, errors.Join(err, unix.Rmdir(path))
	}
	finish := func(err error) error { return errors.Join(err, input.Close(), exchanger.Wait(), unix.Rmdir(path)) }
	if err := exchangeDirectories(path, directory); err != nil {
		return "", nil, finish(err)
	}
	return path, func() error {
		_, err := io.WriteString(input, "\n")
		return finish(err)
	}, nil
}
