package process

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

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

// RunsOtherProgram reports that a process with the name of smbd is provably a script, or a program started through a link.
func RunsOtherProgram(processID uint32) bool {
	executable, err := os.Readlink(getPath(processID, "exe"))
	return err == nil && !strings.HasPrefix(filepath.Base(executable), "smbd")
}

// Connection is a TCP connection that a process has accepted.
type Connection struct {
	// RemoteAddress is invalid if the connection had already been reset.
	RemoteAddress        netip.Addr
	linkPath, linkTarget string
	processID            uint32
	descriptor           int
}

// IsHeld reports whether the process still has the connection's descriptor.
func (c Connection) IsHeld() bool {
	target, err := os.Readlink(c.linkPath)
	return err == nil && target == c.linkTarget
}

func (c Connection) duplicateSocket() (int, error) {
	processDescriptor, err := unix.PidfdOpen(int(c.processID), 0)
	if err != nil {
		return -1, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(processDescriptor)
	socket, err := unix.PidfdGetfd(processDescriptor, c.descriptor, 0)
	return socket, os.NewSyscallError("pidfd_getfd", err)
}

// ReadIdleTime returns the time since the connection last received data.
func (c Connection) ReadIdleTime() (time.Duration, error) {
	socket, err := c.duplicateSocket()
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, os.NewSyscallError("getsockopt", err)
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}

// FindAcceptedConnection returns the first connection that the process has accepted, or the zero Connection.
func FindAcceptedConnection(processID uint32) (Connection, error) {
	entries, err := os.ReadDir(getPath(processID, "fd"))
	for _, entry := range entries {
		found := Connection{processID: processID, linkPath: getPath(processID, "fd/"+entry.Name())}
		if found.linkTarget, _ = os.Readlink(found.linkPath); !strings.HasPrefix(found.linkTarget, "socket:") {
			continue
		}
		found.descriptor, _ = strconv.Atoi(entry.Name())
		socket, err := found.duplicateSocket()
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return Connection{}, err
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
