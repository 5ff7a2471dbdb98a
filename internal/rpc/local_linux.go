package rpc

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/process"
)

// withShortSocketPath calls use with a name for socketPath that fits the 108 bytes of a socket address.
func withShortSocketPath(socketPath string, use func(shortPath string) error) error {
	if len(socketPath) < len(unix.RawSockaddrUnix{}.Path) {
		return use(socketPath)
	}
	directory, err := os.OpenFile(filepath.Dir(socketPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(socketPath)))
}

// getLocalCaller returns the credentials that the other end of a Unix socket had when it connected.
func getLocalCaller(raw syscall.RawConn) (Caller, error) {
	var credentials *unix.Ucred
	var groups []uint32
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		if credentials, optionErr = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); optionErr == nil {
			groups, optionErr = getPeerGroups(descriptor)
		}
	})
	if err := cmp.Or(err, optionErr); err != nil {
		return Caller{}, fmt.Errorf("read peer credentials: %w", err)
	}
	return Caller{Role: RoleLocal, UID: credentials.Uid, GID: credentials.Gid, Groups: groups, PID: credentials.Pid}, nil
}

func getPeerGroups(descriptor uintptr) ([]uint32, error) {
	const groupSize = 4
	for size := uint32(32 * groupSize); ; { // on ERANGE the kernel stores the size that it needs
		groups := make([]uint32, size/groupSize)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return groups[:size/groupSize], nil
		} else if errno != unix.ERANGE {
			return nil, errno
		}
	}
}

// checkServerUser keeps an ordinary user from talking to another one's socket. Root chooses whom to trust.
func checkServerUser(connection *net.UnixConn) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	server, err := getLocalCaller(raw)
	if err == nil && os.Geteuid() != 0 && !process.IsRootOrSelf(server.UID) {
		err = fmt.Errorf("the socket belongs to uid %d, expected root or uid %d", server.UID, os.Geteuid())
	}
	return err
}
