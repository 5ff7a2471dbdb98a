package traffic

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// The mount is used through plain system calls, because package os repeats some calls and adds others.

// enterMount makes the root of the mount the working directory. Relative paths then fail while the peer restarts,
// whereas absolute ones would resolve in the empty mount point.
func enterMount(directory string) error {
	return withDescriptor(directory, unix.O_PATH, func(descriptor int) error {
		var status unix.Statfs_t
		if err := unix.Fstatfs(descriptor, &status); err != nil {
			return err
		}
		if status.Type != unix.FUSE_SUPER_MAGIC {
			return fmt.Errorf("%s is not a FUSE mount", directory)
		}
		return unix.Fchdir(descriptor)
	})
}

// withDescriptor opens path, calls use, and closes it. It returns the first error.
func withDescriptor(path string, flags int, use func(descriptor int) error) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, uint32(getFileMode(path)))
	if err != nil {
		return fmt.Errorf("open: %w", err)
	}
	return cmp.Or(use(descriptor), unix.Close(descriptor))
}

func readFile(path string) (content []byte, err error) {
	err = withDescriptor(path, unix.O_RDONLY, func(descriptor int) error {
		content, err = readDescriptor(descriptor)
		return err
	})
	return content, err
}

func readDescriptor(descriptor int) (content []byte, err error) {
	for {
		content = slices.Grow(content, max(len(content), 8<<10))
		count, err := unix.Pread(descriptor, content[len(content):cap(content)], int64(len(content)))
		if count <= 0 {
			return content, err
		}
		content = content[:len(content)+count]
	}
}

// withMemoryFile calls use on a file that has content. Mappings are copied through one, by the kernel, so that a failed page
// fault is EFAULT rather than SIGBUS, and a blocked one does not block Go's garbage collector.
func withMemoryFile(content []byte, use func(descriptor int) error) error {
	descriptor, err := unix.MemfdCreate("mapping", 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := writeDescriptor(descriptor, content); err != nil {
		return err
	}
	return use(descriptor)
}

func readMapping(mapping []byte) (content []byte, err error) {
	err = withMemoryFile(mapping, func(descriptor int) error {
		content, err = readDescriptor(descriptor)
		return err
	})
	return content, err
}

func replaceContent(descriptor int, content []byte) error {
	return cmp.Or(writeDescriptor(descriptor, content), unix.Ftruncate(descriptor, int64(len(content))))
}

// saveByMapping is replaceContent through a shared mapping and msync. It first empties the file, so that no page fault needs a
// block, whose absence would end the save halfway.
func saveByMapping(descriptor int, content []byte) error {
	if err := cmp.Or(unix.Ftruncate(descriptor, 0), unix.Ftruncate(descriptor, int64(len(content)))); err != nil {
		return err
	}
	mapping, err := unix.Mmap(descriptor, 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	copyErr := withMemoryFile(content, func(source int) error {
		_, err := unix.Pread(source, mapping, 0)
		return err
	})
	return cmp.Or(unix.Msync(mapping, unix.MS_SYNC), copyErr, unix.Munmap(mapping))
}

func writeFile(path string, flags int, content []byte) error {
	return withDescriptor(path, unix.O_WRONLY|flags, func(descriptor int) error { return writeDescriptor(descriptor, content) })
}

func writeDescriptor(descriptor int, content []byte) error {
	const maxWriteSize = 100_000 // not a multiple of the page size
	for len(content) > 0 {
		count, err := unix.Write(descriptor, content[:min(len(content), maxWriteSize)])
		if err != nil {
			return fmt.Errorf("write: %w", err)
		}
		content = content[count:]
	}
	return nil
}

func readDirectory(path string) (names []string, err error) {
	err = withDescriptor(path, unix.O_RDONLY|unix.O_DIRECTORY, func(descriptor int) error {
		buffer := make([]byte, 512) // several calls for one listing
		for {
			count, err := unix.ReadDirent(descriptor, buffer)
			if count <= 0 {
				return err
			}
			_, _, names = unix.ParseDirent(buffer[:count], -1, names)
		}
	})
	return names, err
}

func renameWithFlags(oldPath, newPath string, flags uint) error {
	return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, flags)
}
