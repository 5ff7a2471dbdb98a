package taskview

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// A view has several mounts only with root's peer and Linux 5.15. Otherwise the peer mounts it on a staging directory, and
// gives its one task a detached copy of that mount, which works in any mount namespace. The view ends with the task.

// copierName is the first argument of the child that runCopier starts. The second is a staging directory.
const copierName = "view-copier"

func init() {
	if len(os.Args) == 2 && os.Args[0] == copierName {
		mounts, err := copyStagedView(os.Args[1])
		if err == nil {
			message, control := launch.EncodeReply(mounts, nil)
			err = unix.Sendmsg(unix.Stdin, message, control, nil, 0)
		}
		if runtime.KeepAlive(mounts); err != nil {
			fmt.Print(err)
		}
		os.Exit(0)
	}
}

func createStagingDirectory(socketPath string) (string, error) {
	parent, err := filepath.EvalSymlinks(filepath.Dir(socketPath))
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, filepath.Base(socketPath)+launch.StagingInfix)
}

// detachStagedView replaces the mount on directory by detached mounts.
func detachStagedView(ctx context.Context, directory string) (launch.Reply, error) {
	defer removeStagingDirectory(directory)
	if os.Geteuid() == 0 {
		return copyStagedView(directory)
	}
	return runCopier(ctx, directory)
}

// createLockedCopy returns a detached copy of a task's mount whose nodev and nosuid flags nobody can clear. The holder of mount
// itself could, in a user namespace, and the tree's device nodes would then open this machine's devices. The kernel locks the
// flags when it copies a mount to the namespace of another user namespace, as it does for runCopier.
func (s *Server) createLockedCopy(ctx context.Context, mount *os.File) (*os.File, error) {
	directory, err := createStagingDirectory(s.getPrivateStagingPrefix())
	if err != nil {
		return nil, err
	}
	defer removeStagingDirectory(directory)
	if err := unix.MoveMount(int(mount.Fd()), "", unix.AT_FDCWD, directory, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return nil, os.NewSyscallError("move_mount", err)
	}
	copies, err := runCopier(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(copies.Sentinel.Close(), s.pool.moveMark(mount, copies.View)); err != nil {
		return nil, errors.Join(err, copies.View.Close())
	}
	return copies.View, nil
}

// getPrivateStagingPrefix replaces the socket's path for staging directories that other users must not reach.
func (s *Server) getPrivateStagingPrefix() string {
	return filepath.Join(s.DataDirectory, filepath.Base(s.Mount.SocketPath))
}

// runCopier calls copyStagedView in a child process that has its own user and mount namespaces.
func runCopier(ctx context.Context, directory string) (launch.Reply, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return launch.Reply{}, os.NewSyscallError("socketpair", err)
	}
	defer unix.Close(sockets[0])
	childSocket := os.NewFile(uintptr(sockets[1]), "socket")
	defer childSocket.Close()
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Env, command.Stdin = []string{copierName, directory}, []string{"GOMAXPROCS=1"}, childSocket
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	output, err := readOutput(ctx, command)
	if err != nil {
		return launch.Reply{}, fmt.Errorf("create a user namespace, which a task needs without the launcher: %w", err)
	}
	const descriptorCount = 2
	control := make([]byte, unix.CmsgSpace(4*descriptorCount))
	_, controlLength, _, _, _ := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	files := launch.ParseFiles(control[:controlLength])
	if len(files) != descriptorCount {
		return launch.Reply{}, fmt.Errorf("copy the view at %q: received %d descriptors: %s", directory, len(files), output)
	}
	return launch.Reply{Sentinel: files[0], View: files[1]}, nil
}

// copyStagedView needs CAP_SYS_ADMIN in its mount namespace.
func copyStagedView(directory string) (launch.Reply, error) {
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, directory, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return launch.Reply{}, os.NewSyscallError("open_tree", err)
	}
	view := os.NewFile(uintptr(descriptor), directory)
	// A copy of a shared mount would propagate the task's mounts to the other copies.
	if err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Propagation: unix.MS_PRIVATE}); err != nil {
		return launch.Reply{}, errors.Join(os.NewSyscallError("mount_setattr", err), view.Close())
	}
	sentinel, err := fusechannel.CreateDetachedMount("tmpfs", "source=pumalo-task", "mode=0", "ro")
	if err != nil {
		return launch.Reply{}, errors.Join(err, view.Close())
	}
	return launch.Reply{Sentinel: sentinel, View: view}, nil
}

func removeStagingDirectory(directory string) {
	_ = errors.Join(mount.Detach(directory), os.Remove(directory)) // The peer's next start tries again.
}

// removeStagingDirectories removes what a killed peer has left.
func removeStagingDirectories(socketPath string) {
	entries, _ := os.ReadDir(filepath.Dir(socketPath))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(socketPath)+launch.StagingInfix) {
			removeStagingDirectory(filepath.Join(filepath.Dir(socketPath), entry.Name()))
		}
	}
}
