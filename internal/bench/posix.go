package bench

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Mount is a FileSystem at an absolute directory path. Its measured calls are the system calls that a C program
// makes: package os would add fstat, fcntl and epoll_ctl to each open. The read path does not
// allocate, so that garbage collection stays out of the latencies.
type Mount string

// maxPathBytes bounds the mount's directory and a path below it together.
const maxPathBytes = 512

var (
	processID   = os.Getpid()
	pathBuffers = sync.Pool{New: func() any { return new([maxPathBytes]byte) }}
)

// ConvertMounts returns mounts as FileSystem values.
func ConvertMounts(mounts []Mount) []FileSystem {
	fileSystems := make([]FileSystem, len(mounts))
	for index, mount := range mounts {
		fileSystems[index] = mount
	}
	return fileSystems
}

// Join returns the absolute form of path.
func (m Mount) Join(path string) string { return string(m) + "/" + path }

// callWithPath passes the absolute, NUL-terminated path to call, and repeats call after EINTR.
func (m Mount) callWithPath(path string, call func(cPath *byte) (uintptr, unix.Errno)) (int, error) {
	if len(m)+1+len(path) >= maxPathBytes {
		return 0, unix.ENAMETOOLONG
	}
	buffer := pathBuffers.Get().(*[maxPathBytes]byte)
	defer pathBuffers.Put(buffer)
	_ = append(append(append(append(buffer[:0], m...), '/'), path...), 0)
	for {
		switch result, errno := call(&buffer[0]); errno {
		case 0:
			return int(result), nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}

// GetSize implements FileSystem. The error is a bare errno, because failed lookups are measured.
func (m Mount) GetSize(path string) (int64, error) {
	var status unix.Stat_t
	_, err := m.callWithPath(path, func(cPath *byte) (uintptr, unix.Errno) {
		result, _, errno := unix.Syscall6(unix.SYS_NEWFSTATAT, 0, uintptr(unsafe.Pointer(cPath)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
		return result, errno
	})
	return status.Size, err
}

// Open returns a descriptor for path.
func (m Mount) Open(path string, flags int) (int, error) {
	descriptor, err := m.callWithPath(path, func(cPath *byte) (uintptr, unix.Errno) {
		result, _, errno := unix.Syscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(cPath)), uintptr(flags|unix.O_CLOEXEC), 0o644, 0, 0)
		return result, errno
	})
	return descriptor, os.NewSyscallError("open", err)
}

// ReadExtents implements FileSystem.
func (m Mount) ReadExtents(path string, extents []Extent, useMapping bool) error {
	descriptor, err := m.Open(path, unix.O_RDONLY)
	if err != nil {
		return err
	}
	if useMapping {
		err = readMapping(descriptor, extents)
	} else {
		for index := 0; index < len(extents) && err == nil; index++ {
			err = ReadExtent(descriptor, &extents[index])
		}
	}
	return errors.Join(err, os.NewSyscallError("close", unix.Close(descriptor)))
}

// ReadExtent makes one pread call and shortens extent.Data to its result.
func ReadExtent(descriptor int, extent *Extent) error {
	for {
		length, err := unix.Pread(descriptor, extent.Data, extent.Offset)
		if !errors.Is(err, unix.EINTR) {
			extent.Data = extent.Data[:max(length, 0)]
			return os.NewSyscallError("pread", err)
		}
	}
}

func readMapping(descriptor int, extents []Extent) error {
	var length int64
	for _, extent := range extents {
		length = max(length, extent.Offset+int64(len(extent.Data)))
	}
	mapping, err := MapFile(descriptor, length)
	if err != nil {
		return err
	}
	for index := 0; index < len(extents) && err == nil; index++ {
		err = mapping.ReadExtent(&extents[index])
	}
	return errors.Join(err, mapping.Close())
}

// Mapping is a private, read-only mapping of the start of a file.
type Mapping struct {
	address unsafe.Pointer
	length  uintptr
}

// MapFile maps the first length bytes of descriptor.
func MapFile(descriptor int, length int64) (Mapping, error) {
	address, err := unix.MmapPtr(descriptor, 0, nil, uintptr(length), unix.PROT_READ, unix.MAP_PRIVATE)
	return Mapping{address, uintptr(length)}, os.NewSyscallError("mmap", err)
}

// ReadExtent copies an extent that lies within the mapping. The copy is made by process_vm_readv, so the
// page faults happen inside a system call: a fault in Go code would hold its processor and block
// every garbage collection until the file system answers, and a truncated file would raise SIGBUS.
func (m Mapping) ReadExtent(extent *Extent) error {
	local := []unix.Iovec{{Base: &extent.Data[0], Len: uint64(len(extent.Data))}}
	remote := []unix.RemoteIovec{{Base: uintptr(m.address) + uintptr(extent.Offset), Len: len(extent.Data)}}
	copied, err := unix.ProcessVMReadv(processID, local, remote, 0)
	if errors.Is(err, unix.EFAULT) || err == nil && copied < len(extent.Data) {
		err = ErrMappingFault
	}
	return os.NewSyscallError("process_vm_readv", err)
}

// Close removes the mapping.
func (m Mapping) Close() error {
	return os.NewSyscallError("munmap", unix.MunmapPtr(m.address, m.length))
}

// WriteFile implements FileSystem.
func (m Mount) WriteFile(path string, data []byte) error {
	return m.WriteFileWithFlags(path, data, unix.O_CREAT|unix.O_TRUNC)
}

// WriteFileWithFlags opens path with O_WRONLY and flags, writes data and closes it.
func (m Mount) WriteFileWithFlags(path string, data []byte, flags int) error {
	descriptor, err := m.Open(path, unix.O_WRONLY|flags)
	if err != nil {
		return err
	}
	return errors.Join(WriteAll(descriptor, data), os.NewSyscallError("close", unix.Close(descriptor)))
}

// WriteAll writes data at the descriptor's position.
func WriteAll(descriptor int, data []byte) error {
	for len(data) > 0 {
		length, err := unix.Write(descriptor, data)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("write", err)
		}
		data = data[max(length, 0):]
	}
	return nil
}

// Rename implements FileSystem.
func (m Mount) Rename(oldPath, newPath string) error {
	return os.NewSyscallError("rename", unix.Rename(m.Join(oldPath), m.Join(newPath)))
}

// MakeDirectories implements FileSystem.
func (m Mount) MakeDirectories(path string) error { return os.MkdirAll(m.Join(path), fs.ModePerm) }

// RemoveAll implements FileSystem. Pumalo refuses to unlink a file that has changed since this process read
// it, so such a file is read again first.
func (m Mount) RemoveAll(path string) error {
	for reopenedPath := ""; ; {
		err := os.RemoveAll(m.Join(path))
		failure, _ := errors.AsType[*fs.PathError](err)
		if !errors.Is(err, unix.ESTALE) || failure == nil || failure.Path == reopenedPath {
			return err
		}
		reopenedPath = failure.Path
		if file, err := os.Open(reopenedPath); err == nil {
			_, _ = file.Read(make([]byte, 1)) // The next attempt reports a failure.
			file.Close()
		}
	}
}
