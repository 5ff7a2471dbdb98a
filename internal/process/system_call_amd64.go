package process

import "golang.org/x/sys/unix"

func init() {
	entryOnlyCalls = append(entryOnlyCalls, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK, unix.SYS_READLINK)
	for _, number := range []int{unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_UNLINK, unix.SYS_RMDIR, unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_CHMOD,
		unix.SYS_CHOWN, unix.SYS_LCHOWN, unix.SYS_UTIME, unix.SYS_UTIMES, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_ACCESS, unix.SYS_READLINK} {
		pathArguments[number] = firstPath
	}
	pathArguments[unix.SYS_SYMLINK] = []pathIndexes{{noDescriptor, 1}}
	pathArguments[unix.SYS_LINK] = []pathIndexes{{noDescriptor, 0}, {noDescriptor, 1}}
	pathArguments[unix.SYS_RENAME] = pathArguments[unix.SYS_LINK]
	statCalls = append(statCalls, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_ACCESS)
	attributeCalls = append(attributeCalls, unix.SYS_STAT, unix.SYS_LSTAT)
	creatingCalls = append(creatingCalls, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_SYMLINK, unix.SYS_LINK)
	contentCalls = append(contentCalls, unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_UNLINK)
	renameCalls = append(renameCalls, unix.SYS_RENAME)
	noFollowCalls = append(noFollowCalls, unix.SYS_UNLINK, unix.SYS_RMDIR, unix.SYS_READLINK, unix.SYS_LSTAT, unix.SYS_LCHOWN)
	openFlagArguments[unix.SYS_OPEN] = 1
}
