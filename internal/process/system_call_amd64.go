package process

import "golang.org/x/sys/unix"

func init() {
	entryOnlyCalls = append(entryOnlyCalls, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK, unix.SYS_READLINK)
	repeatedCalls = append(repeatedCalls, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK, unix.SYS_UNLINK, unix.SYS_RMDIR,
		unix.SYS_RENAME, unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_LCHOWN, unix.SYS_UTIME, unix.SYS_UTIMES)
	renameCalls = append(renameCalls, unix.SYS_RENAME)
	openFlagArguments[unix.SYS_OPEN] = 1
}
