package taskview

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// createLauncher returns a copy of this program with CAP_SYS_ADMIN as a permitted file capability, which only package
// launch makes effective. The copy is on the file system of directory, and can never get a name.
func createLauncher(directory string) (*os.File, error) {
	program, err := os.Open("/proc/self/exe")
	if err != nil {
		return nil, err
	}
	defer program.Close()
	// A child that inherited the descriptor while it is open for writing would make the exec fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	copied, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_EXCL|os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	defer copied.Close()
	const revision2 = 0x02000000 // VFS_CAP_REVISION_2, followed by the permitted and inheritable sets in two halves
	attribute, _ := binary.Append(nil, binary.LittleEndian, [5]uint32{revision2, 1 << unix.CAP_SYS_ADMIN})
	_, err = io.Copy(copied, program)
	if err := cmp.Or(err, copied.Chmod(0o555), os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(copied.Fd()), "security.capability", attribute, 0))); err != nil {
		return nil, err
	}
	return os.OpenFile(getDescriptorPath(copied), unix.O_PATH, 0)
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }
