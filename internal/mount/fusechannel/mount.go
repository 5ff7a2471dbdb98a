package fusechannel

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// MountHelper is the set-user-ID program that mounts for users other than root.
const MountHelper = "fusermount3"

// mountDevice mounts a new connection at directory, and returns its descriptor.
func mountDevice(directory string, options *fuse.MountOptions) (int, error) {
	settings := append(slices.Clone(options.Options), fmt.Sprint("max_read=", MaxTransferBytes))
	if options.AllowOther {
		settings = append(settings, "allow_other")
	}
	if os.Geteuid() != 0 {
		source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(options.FsName)
		return mountWithHelper(directory, append(settings, "fsname="+source, "subtype="+options.Name))
	}
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	if slices.Contains(settings, "ro") {
		flags |= unix.MS_RDONLY
	}
	settings = append(settings, fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d", device, unix.S_IFDIR, os.Getegid()))
	if err := unix.Mount(options.FsName, directory, "fuse."+options.Name, flags, strings.Join(settings, ",")); err != nil {
		return -1, errors.Join(err, unix.Close(device))
	}
	return device, nil
}

// MountDead makes a mount without a daemon at directory, on which every call fails with ENOTCONN.
func MountDead(directory string, options fuse.MountOptions) error {
	device, err := mountDevice(directory, &options)
	if err != nil {
		return fmt.Errorf("mount %q: %w", directory, err)
	}
	return os.NewSyscallError("close", unix.Close(device))
}

// mountWithHelper runs MountHelper, which sends the descriptor back through a socket.
func mountWithHelper(directory string, settings []string) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("socketpair", err)
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), MountHelper)
	defer helperSocket.Close()
	helper := exec.Command(MountHelper, "-o", strings.Join(settings, ","), "--", directory)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if err := runHelper(helper); err != nil {
		return -1, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return -1, os.NewSyscallError("recvmsg", err)
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return -1, fmt.Errorf("%s returned no descriptor", MountHelper)
}

func runHelper(helper *exec.Cmd) error {
	if output, err := helper.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

// Detach unmounts directory even if it is in use or its daemon is dead.
func Detach(directory string) (err error) {
	if os.Geteuid() == 0 {
		err = unix.Unmount(directory, unix.MNT_DETACH)
	} else {
		err = runHelper(exec.Command(MountHelper, "-u", "-z", "--", directory))
	}
	if err != nil {
		return fmt.Errorf("unmount %q: %w", directory, err)
	}
	return nil
}
