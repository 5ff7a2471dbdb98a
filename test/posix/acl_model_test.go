package posix

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

var aclOperationCount = flag.Int("acl-operations", 600, "the number of random operations that are compared with the local file system")

var (
	modelUIDs = []uint32{0, 61001, 61002, 61003, 61004}
	// modelGroups has the supplementary groups of each of modelUIDs. A user's primary group has the user's ID.
	modelGroups = [][]uint32{nil, {62001}, {62001, 62002}, {62002, 62003}, nil}
	modelGIDs   = []uint32{61001, 62001, 62002, 62003}
)

// modelUser runs functions on a thread that has the user's credentials and a umask of its own.
type modelUser struct {
	uid   uint32
	calls chan func()
	shell testshell.Shell
}

func startModelUser(t *testing.T, uid uint32, groups []uint32, shell testshell.Shell) *modelUser {
	user := &modelUser{uid: uid, calls: make(chan func()), shell: shell.WithUser(uid, groups...)}
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		for call := range user.calls {
			call()
		}
	}()
	t.Cleanup(func() { close(user.calls) })
	var err error
	user.run(func() {
		err = errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setgroups(sliceutil.Map(groups, func(gid uint32) int { return int(gid) })))
		for _, systemCall := range []uintptr{unix.SYS_SETRESGID, unix.SYS_SETRESUID} {
			if _, _, errno := unix.RawSyscall(systemCall, uintptr(uid), uintptr(uid), uintptr(uid)); errno != 0 {
				err = errno
			}
		}
	})
	require.NoError(t, err)
	return user
}

func (u *modelUser) run(call func()) {
	done := make(chan struct{})
	u.calls <- func() {
		defer close(done)
		call()
	}
	<-done
}

func drawElement[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

// drawPermissions favors those that let a walk go on.
func drawPermissions() uint32 { return drawElement([]uint32{0, 1, 2, 3, 4, 5, 5, 6, 7, 7, 7, 7, 7, 7}) }

func drawMode() uint32 {
	return drawElement([]uint32{0, 0, 0, 0o2000, 0o2000, 0o1000, 0o4000, 0o6000}) | drawPermissions()<<6 | drawPermissions()<<3 | drawPermissions()
}

func drawACL() []byte {
	value := []byte{2, 0, 0, 0}
	addEntry := func(tag uint16, id uint32) {
		order := binary.LittleEndian
		value = order.AppendUint32(order.AppendUint16(order.AppendUint16(value, tag), uint16(drawPermissions())), id)
	}
	addNamedEntries := func(tag uint16, ids []uint32) {
		for _, id := range ids {
			if rand.IntN(4) == 0 {
				addEntry(tag, id)
			}
		}
	}
	const tagOwner, tagUser, tagOwningGroup, tagGroup, tagMask, tagOthers, minimalSize = 1, 2, 4, 8, 16, 32, 20
	addEntry(tagOwner, 0)
	addNamedEntries(tagUser, modelUIDs[1:])
	addEntry(tagOwningGroup, 0)
	if addNamedEntries(tagGroup, modelGIDs); len(value) > minimalSize || rand.IntN(2) == 0 {
		addEntry(tagMask, 0)
	}
	addEntry(tagOthers, 0)
	return value
}

// drawPath returns a name, which may be unused, in a directory below top.
func drawPath(top string) (drawn string) {
	for depth := 0; ; depth++ {
		drawn = path.Join(drawn, drawElement([]string{"a", "b", "c", "d"}))
		if info, err := os.Lstat(path.Join(top, drawn)); err != nil || !info.IsDir() || depth == 2 || rand.IntN(3) == 0 {
			return drawn
		}
	}
}

// describePermissions returns the type, mode, owner, group and ACLs of a file.
func describePermissions(filePath string) (string, error) {
	var status unix.Stat_t
	if err := unix.Lstat(filePath, &status); err != nil {
		return "", err
	}
	description := fmt.Sprintf("%#o %d:%d", status.Mode, status.Uid, status.Gid)
	for _, name := range []string{acl.AccessName, acl.DefaultName} {
		buffer := make([]byte, 256)
		size, err := unix.Lgetxattr(filePath, name, buffer)
		description += fmt.Sprintf(" %x %v", buffer[:max(size, 0)], err)
	}
	return description, nil
}

func openAndClose(filePath string, flags int, mode uint32) error {
	descriptor, err := unix.Open(filePath, flags|unix.O_NONBLOCK, mode)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func appendByte(filePath string) error {
	descriptor, err := unix.Open(filePath, unix.O_WRONLY|unix.O_APPEND|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	_, err = unix.Write(descriptor, []byte{0})
	return cmp.Or(err, unix.Close(descriptor))
}

// drawOperation returns an operation on target, below the directory that it takes.
func drawOperation(target, otherPath string, isUsed bool) (description string, apply func(directory string) error) {
	mode, umask, value := drawMode(), drawElement([]int{0, 0o002, 0o022, 0o077}), drawACL()
	name, uid, gid := drawElement([]string{acl.AccessName, acl.AccessName, acl.DefaultName}), int(drawElement(modelUIDs)), int(drawElement(modelGIDs))
	openFlags := drawElement([]int{unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR})
	createFlags := unix.O_CREAT | unix.O_WRONLY | drawElement([]int{unix.O_EXCL, unix.O_TRUNC})
	linkTarget := drawElement([]string{"a", "b", "c/a", "d/b"})
	operations := map[string]func(directory, filePath string) error{
		"mkdir":        func(_, filePath string) error { return unix.Mkdir(filePath, mode) },
		"create":       func(_, filePath string) error { return openAndClose(filePath, createFlags, mode) },
		"mkfifo":       func(_, filePath string) error { return unix.Mkfifo(filePath, mode) },
		"set ACL":      func(_, filePath string) error { return unix.Setxattr(filePath, name, value, 0) },
		"remove ACL":   func(_, filePath string) error { return unix.Removexattr(filePath, name) },
		"chmod":        func(_, filePath string) error { return unix.Chmod(filePath, mode) },
		"chown":        func(_, filePath string) error { return unix.Chown(filePath, uid, -1) },
		"chgrp":        func(_, filePath string) error { return unix.Chown(filePath, -1, gid) },
		"open":         func(_, filePath string) error { return openAndClose(filePath, openFlags, 0) },
		"access":       func(_, filePath string) error { return unix.Access(filePath, mode&7) },
		"touch":        func(_, filePath string) error { return unix.Utimes(filePath, nil) },
		"set user.tag": func(_, filePath string) error { return unix.Setxattr(filePath, "user.tag", value, 0) },
		"unlink":       func(_, filePath string) error { return unix.Unlink(filePath) },
		"rmdir":        func(_, filePath string) error { return unix.Rmdir(filePath) },
		"symlink":      func(_, filePath string) error { return unix.Symlink(linkTarget, filePath) },
		"link":         func(directory, filePath string) error { return unix.Link(filePath, path.Join(directory, otherPath)) },
		"append":       func(_, filePath string) error { return appendByte(filePath) },
		"truncate":     func(_, filePath string) error { return unix.Truncate(filePath, int64(mode&3)) },
		"rename":       func(directory, filePath string) error { return unix.Rename(filePath, path.Join(directory, otherPath)) },
	}
	kind := drawElement([]string{"mkdir", "mkdir", "mkdir", "create", "create", "create", "mkfifo", "symlink"})
	if isUsed {
		kind = drawElement([]string{"create", "set ACL", "set ACL", "set ACL", "set ACL", "remove ACL", "chmod",
			"chown", "chgrp", "open", "open", "open", "access", "access", "touch", "set user.tag", "unlink", "unlink", "rmdir", "rename",
			"link", "link", "append", "append", "truncate"})
	}
	description = fmt.Sprintf("%s %s: mode %#o, umask %#o, %s %x, ID %d:%d, flags %#x %#x, to %s", kind, target, mode, umask, name, value, uid, gid, openFlags, createFlags, otherPath)
	return description, func(directory string) error {
		unix.Umask(umask)
		return operations[kind](directory, path.Join(directory, target))
	}
}

// checkCommandRead compares a read through the peer's socket, which the kernel does not check, with one of the local file.
func checkCommandRead(user *modelUser, mountedPath, localPath string) (err error) {
	if info, _ := os.Lstat(localPath); info == nil || !info.Mode().IsRegular() || rand.IntN(4) > 0 {
		return nil
	}
	user.run(func() { err = openAndClose(localPath, unix.O_RDONLY, 0) })
	if result := user.shell.RunScript(`pumalo get ` + mountedPath + ` -`); (err == nil) != (result.ExitCode == 0) {
		return fmt.Errorf("`pumalo get` by user %d gives %+v, and the local open %v", user.uid, result, err) //nolint:errorlint // It may be nil.
	}
	return nil
}

// compareRandomACLOperations applies each operation to a local directory, and to one of the two mounts.
func compareRandomACLOperations(t *testing.T, c testshell.Case) {
	local := testcluster.MakeDirectory(t)
	if err := unix.Setxattr(local, acl.AccessName, acl.NewMinimal(0o777), 0); err != nil {
		testenv.SkipMissing(t, "the file system of %s has no ACLs: %v", local, err)
	}
	require.NoError(t, os.Chmod(c.A, 0o777))
	var users []*modelUser
	for index, uid := range modelUIDs {
		users = append(users, startModelUser(t, uid, modelGroups[index], c.Shell))
	}
	var trace []string
	counts := map[string]int{}
	for range *aclOperationCount {
		user, target, mounted := drawElement(users), drawPath(local), drawElement([]string{c.A, c.B})
		var status unix.Stat_t
		isUsed := unix.Lstat(path.Join(local, target), &status) == nil
		if isUsed && rand.IntN(3) == 0 {
			user = users[slices.Index(modelUIDs, status.Uid)]
		}
		description, apply := drawOperation(target, drawPath(local), isUsed)
		var expected, actual error
		user.run(func() { expected, actual = apply(local), apply(mounted) })
		trace = append(trace[max(len(trace)-20, 0):], fmt.Sprintf("user %d in %s: %s: %v", user.uid, mounted, description, expected))
		require.Equal(t, expected, actual, strings.Join(trace, "\n"))
		counts[fmt.Sprint(expected)]++
		expectedState, expected := describePermissions(path.Join(local, target))
		actualState, actual := describePermissions(path.Join(drawElement([]string{c.A, c.B}), target))
		require.Equal(t, []any{expectedState, expected}, []any{actualState, actual}, strings.Join(trace, "\n"))
		require.NoError(t, checkCommandRead(drawElement(users), path.Join(mounted, target), path.Join(local, target)), strings.Join(trace, "\n"))
	}
	t.Logf("results: %v", counts)
}
