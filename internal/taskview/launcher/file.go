package launcher

import (
	"cmp"
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/taskview/launch"
)

const capabilityAttribute = "security.capability"

// createFile returns an O_PATH descriptor of image, with CAP_SYS_ADMIN as a permitted file capability. The file is on
// the file system of directory, and can never get a name.
func createFile(directory string, image []byte) (*os.File, error) {
	// A child that inherited the descriptor while it is open for writing would make the exec fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_EXCL|os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const revision2 = 0x02000000 // VFS_CAP_REVISION_2, followed by the permitted and inheritable sets in two halves
	attribute, _ := binary.Append(nil, binary.LittleEndian, [5]uint32{revision2, 1 << unix.CAP_SYS_ADMIN})
	if _, err = file.Write(image); err != nil {
		return nil, err
	}
	err = cmp.Or(file.Chmod(0o555), os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(file.Fd()), capabilityAttribute, attribute, 0)))
	if err != nil {
		return nil, err
	}
	return os.OpenFile(launch.GetDescriptorPath(int(file.Fd())), unix.O_PATH, 0)
}

// removeCapability affects every descriptor of file.
func removeCapability(file *os.File) error {
	return os.NewSyscallError("removexattr", unix.Removexattr(launch.GetDescriptorPath(int(file.Fd())), capabilityAttribute))
}
