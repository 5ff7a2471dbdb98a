package process

import "golang.org/x/sys/unix"

func init() {
	entryOnlyCalls = append(entryOnlyCalls, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK, unix.SYS_READLINK)
	openFlagArguments[unix.SYS_OPEN] = 1
}
