package process

import (
	"errors"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// isSMBServer reports whether status is that of a thread of Samba's smbd, which keeps root as its saved user ID.
func isSMBServer(status string) bool {
	if !strings.HasPrefix(status, "Name:\tsmbd\n") && !strings.HasPrefix(status, "Name:\tsmbd[") {
		return false
	}
	userIDs := strings.Fields(findField(status, "Uid"))
	return len(userIDs) > 2 && userIDs[2] == "0"
}

// Connection is a TCP connection that a process has accepted.
type Connection struct {
	// RemoteAddress is invalid if the connection had already been reset.
	RemoteAddress        netip.Addr
	linkPath, linkTarget string
}

// IsHeld reports whether the process still has the connection's descriptor.
func (c Connection) IsHeld() bool {
	target, err := os.Readlink(c.linkPath)
	return err == nil && target == c.linkTarget
}

// FindAcceptedConnection returns the first connection that the process has accepted, or the zero Connection.
func FindAcceptedConnection(processID uint32) (Connection, error) {
	processDescriptor, err := unix.PidfdOpen(int(processID), 0)
	if err != nil {
		return Connection{}, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(processDescriptor)
	entries, err := os.ReadDir(getPath(processID, "fd"))
	for _, entry := range entries {
		found := Connection{linkPath: getPath(processID, "fd/"+entry.Name())}
		if found.linkTarget, _ = os.Readlink(found.linkPath); !strings.HasPrefix(found.linkTarget, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(entry.Name())
		socket, err := unix.PidfdGetfd(processDescriptor, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return Connection{}, os.NewSyscallError("pidfd_getfd", err)
		}
		// An accepted socket inherits SO_REUSEADDR from its listener. One that has connected to a directory server lacks it.
		protocol, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PROTOCOL)
		reusesAddress, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR)
		remote, _ := unix.Getpeername(socket)
		if _ = unix.Close(socket); protocol != unix.IPPROTO_TCP || reusesAddress == 0 {
			continue
		}
		switch remote := remote.(type) {
		case *unix.SockaddrInet4:
			found.RemoteAddress = netip.AddrFrom4(remote.Addr)
		case *unix.SockaddrInet6:
			found.RemoteAddress = netip.AddrFrom16(remote.Addr).Unmap()
		}
		return found, nil
	}
	return Connection{}, err
}
