package process

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The layout of the process connector's messages, from linux/connector.h and linux/cn_proc.h.
const (
	connectorHeaderSize = 20
	// processConnectorID is its index, its value and its multicast group.
	processConnectorID               = 1
	listenOperation, ignoreOperation = 1, 2

	exitEventType   = 0x80000000
	eventTypeOffset = unix.NLMSG_HDRLEN + connectorHeaderSize
	threadIDOffset  = eventTypeOffset + 16
	exitCodeOffset  = threadIDOffset + 8
)

// The kernel's fixed names of the namespaces that contain every process and user.
const (
	InitialPIDNamespace  = "pid:[4026531836]"
	initialUserNamespace = "user:[4026531837]"
)

// exitEventTimeout is how long the event may follow the collection of its process.
const exitEventTimeout = time.Second

// ExitWatch keeps the exit status of a process after its parent has collected it. A pidfd does that from Linux 6.15 on.
// Before, it takes the kernel's process connector, which serves only the host's namespaces, and before 6.6 only root.
type ExitWatch struct {
	processID uint32
	// Each of these descriptors may be -1.
	pidfd, connector int
	// exitStatus is zero until the connector has reported it.
	exitStatus unix.WaitStatus
}

var hasPidfdExitStatus = sync.OnceValue(func() bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // An unknown release counts as an old one.
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	return err == nil && cmp.Or(major-6, minor-15) >= 0
})

// isInHostNamespaces is needed for the connector, whose events have the process IDs of the host.
var isInHostNamespaces = sync.OnceValue(func() bool {
	processNamespace, _ := os.Readlink("/proc/self/ns/pid")
	userNamespace, _ := os.Readlink("/proc/self/ns/user")
	return processNamespace == InitialPIDNamespace && userNamespace == initialUserNamespace
})

// WatchExit returns an ExitWatch, which reports nothing if the process is gone already. The caller closes it.
func WatchExit(processID uint32) *ExitWatch {
	w := &ExitWatch{processID: processID, pidfd: -1, connector: -1}
	if pidfd, err := unix.PidfdOpen(int(processID), 0); err == nil {
		w.pidfd = pidfd
	}
	if (w.pidfd < 0 || !hasPidfdExitStatus()) && processID != 0 && isInHostNamespaces() && (w.subscribe() != nil || w.isCollected()) {
		w.closeConnector()
	}
	return w
}

// subscribe opens a socket that receives only the exit of the process, so that its buffer cannot overflow.
func (w *ExitWatch) subscribe() error {
	connector, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return err
	}
	// A filter loads words in network byte order.
	swapBytes := func(value uint32) uint32 {
		return binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, value))
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: eventTypeOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: swapBytes(exitEventType), Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: threadIDOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: swapBytes(w.processID), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: exitCodeOffset + 4},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	timeout := unix.NsecToTimeval(exitEventTimeout.Nanoseconds())
	err = cmp.Or(
		unix.SetsockoptSockFprog(connector, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptTimeval(connector, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
		unix.Bind(connector, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processConnectorID}),
	)
	if err == nil {
		err = sendOperation(connector, listenOperation)
	}
	if err != nil {
		return errors.Join(err, unix.Close(connector))
	}
	w.connector = connector
	return nil
}

func sendOperation(connector int, operation uint32) error {
	message, _ := binary.Append(nil, binary.NativeEndian, struct { // The type has a fixed size.
		unix.NlMsghdr
		Index, Value, Sequence, Acknowledgement uint32
		Length, Flags                           uint16
		Operation                               uint32
	}{NlMsghdr: unix.NlMsghdr{Len: eventTypeOffset + 4, Type: unix.NLMSG_DONE}, Index: processConnectorID, Value: processConnectorID, Length: 4, Operation: operation})
	return unix.Sendto(connector, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
}

func (w *ExitWatch) isCollected() bool { return errors.Is(unix.Kill(int(w.processID), 0), unix.ESRCH) }

// WasKilled reports whether the process has died of a signal and was collected.
func (w *ExitWatch) WasKilled() bool {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(w.pidfd, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return unix.WaitStatus(info.Exit_code).Signaled()
	}
	if w.connector >= 0 && w.isCollected() {
		var event [exitCodeOffset + 4]byte
		count, err := unix.Read(w.connector, event[:])
		for errors.Is(err, unix.EINTR) {
			count, err = unix.Read(w.connector, event[:])
		}
		if count == len(event) {
			w.exitStatus = unix.WaitStatus(binary.NativeEndian.Uint32(event[exitCodeOffset:]))
		}
		w.closeConnector()
	}
	return w.exitStatus.Signaled()
}

// Close ends the watch.
func (w *ExitWatch) Close() {
	if w.closeConnector(); w.pidfd >= 0 {
		_ = unix.Close(w.pidfd) // It has no data to lose.
	}
}

func (w *ExitWatch) closeConnector() {
	if w.connector >= 0 {
		_ = errors.Join(sendOperation(w.connector, ignoreOperation), unix.Close(w.connector)) // A failure only leaves the events enabled.
		w.connector = -1
	}
}
