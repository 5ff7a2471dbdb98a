package process

import (
	"maps"

	"golang.org/x/sys/unix"
)

func init() {
	maps.Copy(creationPathArguments, map[int][]int{unix.SYS_MKDIR: {0}, unix.SYS_MKNOD: {0}, unix.SYS_SYMLINK: {1}, unix.SYS_LINK: {0, 1}})
	openFlagArguments[unix.SYS_OPEN] = 1
	writingCalls = append(writingCalls, unix.SYS_CREAT)
}
