package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/process"
)

const (
	// Linux 5.14 added the inode number to /proc/PID/fdinfo.
	minKernelMajor, minKernelMinor = 5, 14
)

// CheckAvailable returns the reason for which this process cannot serve a mount, or nil.
func CheckAvailable() error {
	var system unix.Utsname
	var capabilities [2]unix.CapUserData
	if err := cmp.Or(unix.Uname(&system), unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])); err != nil {
		return fmt.Errorf("read the kernel's release and the process's capabilities: %w", err)
	}
	effective := capabilities[0].Effective
	return cmp.Or(checkKernelRelease(unix.ByteSliceToString(system.Release[:])), checkDevice(), checkCapabilities(effective), checkProc(effective))
}

func checkKernelRelease(release string) error {
	var major, minor int
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil || cmp.Or(major-minKernelMajor, minor-minKernelMinor) < 0 {
		return errkind.Unsupported.Errorf("the kernel's release is %q, and a mount needs Linux %d.%d or later", release, minKernelMajor, minKernelMinor)
	}
	return nil
}

func checkDevice() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if errors.Is(err, unix.EACCES) {
		return errkind.Unsupported.Errorf("FUSE is unavailable (%w); run as root, or ask root to give the device its usual mode, 0666", err)
	} else if err != nil {
		return errkind.Unsupported.Errorf("FUSE is unavailable (%w); load the fuse kernel module, or give the container that device", err)
	}
	device.Close()
	if _, err := exec.LookPath(fusechannel.MountHelper); err != nil && os.Geteuid() != 0 {
		return errkind.Unsupported.Errorf("users other than root need the program %s to mount; install the package fuse3", fusechannel.MountHelper)
	}
	return nil
}

// checkCapabilities concerns root, whose mount serves every user.
func checkCapabilities(effective uint32) error {
	for _, required := range []struct {
		anyOf         uint32
		name, purpose string
	}{
		{1 << unix.CAP_SYS_ADMIN, "CAP_SYS_ADMIN", "mount"},
		{1 << unix.CAP_SYS_PTRACE, "CAP_SYS_PTRACE", "read the state of other users' processes in /proc"},
		{1<<unix.CAP_DAC_READ_SEARCH | 1<<unix.CAP_DAC_OVERRIDE, "CAP_DAC_READ_SEARCH", "list the descriptors of other users' processes in /proc"},
	} {
		if os.Geteuid() == 0 && effective&required.anyOf == 0 {
			return errkind.Unsupported.Errorf("root needs the capability %s to %s; give it to the container or service", required.name, required.purpose)
		}
	}
	return nil
}

// checkProc checks that /proc shows the processes that requests name. A save depends on what it says about them.
func checkProc(effective uint32) error {
	if self, err := os.Readlink("/proc/self"); err != nil || self != strconv.Itoa(os.Getpid()) {
		return errkind.Unsupported.Errorf("/proc does not show the peer's PID namespace; run the peer in the host's PID namespace, with its /proc")
	}
	proc, err := findContainingMount("/proc/self")
	if err != nil {
		return err
	}
	if strings.Contains(proc.VFSOptions, "hidepid=") && effective&(1<<unix.CAP_SYS_PTRACE) == 0 {
		return errkind.Unsupported.Errorf("/proc is mounted with hidepid, which can hide the mount's callers; run the peer as root")
	}
	return nil
}

// checkCallersVisible refuses a mount at directory that would propagate to processes outside the peer's PID namespace.
// They have no process ID there, so the channel refuses their calls. A container's private mount works.
func checkCallersVisible(directory string) error {
	if namespace, err := os.Readlink("/proc/self/ns/pid"); err != nil || namespace == process.InitialPIDNamespace {
		return err
	}
	parent, err := findContainingMount(filepath.Dir(directory))
	if err == nil && strings.Contains(parent.Optional, "shared:") {
		return errkind.Unsupported.Errorf("the peer is in a private PID namespace, and %q is a shared mount, so it could not identify the callers from outside; "+
			"run it in the host's PID namespace, such as with docker run --pid=host", parent.Mountpoint)
	}
	return err
}

func findContainingMount(path string) (*mountinfo.Info, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return nil, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	mounts, err := mountinfo.GetMounts(func(info *mountinfo.Info) (skip, stop bool) {
		return uint64(info.ID) != status.Mnt_id, false
	})
	if len(mounts) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("/proc/self/mountinfo lacks mount %d, which contains %q", status.Mnt_id, path))
	}
	return mounts[0], nil
}
