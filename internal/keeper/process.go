package keeper

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/keeper/presence"
)

// A thread that drops pages or entries waits, uninterruptibly, for other requests of the mount, and so does one that makes a
// call on it. In a killed peer such a thread would keep the ports and locks that the next peer needs. So the keeper sends
// those notifications, and it fails the requests of the ending peer's own threads.

const (
	// ProcessName is the keeper's first argument. The others are the peer's socket and the timeout.
	ProcessName = "pumalo-keeper"
	// exitTimeout is how long the threads of an ending peer may take to exit, after which the keeper ends the mounts.
	exitTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	// handoverTimeout limits the exchange with the next peer.
	handoverTimeout = 10 * time.Second
	// maxRequestSize exceeds that of any WRITE.
	maxRequestSize = 2 << 20

	controlDescriptor, listenerDescriptor = 3, 4
)

func init() {
	if len(os.Args) == 3 && os.Args[0] == ProcessName {
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("process", ProcessName))
		if err := runProcess(os.Args[1], os.Args[2]); err != nil {
			slog.Error("the keeper failed", "error", err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// process is the state of the keeper.
type process struct {
	control  *net.UnixConn
	listener *net.UnixListener
	peerID   int
	// isPeerGone is closed once the last thread of the peer has ended.
	isPeerGone chan struct{}
	isStopping atomic.Bool

	mu          sync.Mutex
	connections map[uint64]*heldConnection
}

type heldConnection struct {
	// deviceMu keeps device open during a call.
	deviceMu          sync.RWMutex
	device            int
	journal           *os.File
	notificationCount atomic.Int32
}

func runProcess(socketPath, timeoutText string) error {
	timeout, timeoutErr := time.ParseDuration(timeoutText)
	control, controlErr := convertToSocket(wrapDescriptor(controlDescriptor))
	listener, listenerErr := net.FileListener(wrapDescriptor(listenerDescriptor))
	if err := cmp.Or(timeoutErr, controlErr, listenerErr); err != nil {
		return err
	}
	p := &process{control: control, listener: listener.(*net.UnixListener), peerID: os.Getppid(),
		isPeerGone: make(chan struct{}), connections: map[uint64]*heldConnection{}}
	isPeerEnding := make(chan os.Signal, 1)
	signal.Notify(isPeerEnding, syscall.SIGUSR1)
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	_ = os.WriteFile("/proc/self/comm", []byte(ProcessName), 0) // It only names the process in ps.
	go p.servePeer()
	if err := sendMessage(control, message{kind: typeReady}); err != nil {
		return err
	}
	select {
	case <-isPeerEnding:
	case <-p.isPeerGone:
	}
	if !p.waitForPeerExit() {
		slog.Warn("ending the mounts, because the peer's threads have not exited", "timeout", exitTimeout.String())
		p.failRequestsWhile(func(*heldConnection) bool { return !isClosed(p.isPeerGone) })
	} else if !p.isStopping.Load() && p.waitForNextPeer(timeout) {
		return nil // The exit waits for the notifications, which the next peer unblocks.
	}
	if !p.isStopping.Load() { // Otherwise the peer has removed it, and the name may be the next keeper's.
		_ = os.Remove(socketPath + presence.SocketSuffix) // It only tells commands to wait.
	}
	p.failRequestsWhile(func(held *heldConnection) bool { return held.notificationCount.Load() > 0 })
	for _, held := range p.listConnections() {
		held.close() // The sender of typeEnd waits only for its socket.
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (p *process) servePeer() {
	defer close(p.isPeerGone)
	for {
		m, err := receiveMessage(p.control)
		if errors.Is(err, syscall.ECONNRESET) { // The peer has ended with unread replies. Its last messages follow.
			continue
		} else if err != nil {
			return
		}
		p.mu.Lock()
		switch held := p.connections[m.connectionID]; {
		case m.kind == typeConnection:
			p.connections[m.connectionID] = &heldConnection{device: m.descriptors[0], journal: wrapDescriptor(m.descriptors[1])}
		case m.kind == typeStopping:
			p.isStopping.Store(true)
		case m.kind == typeRemove && held != nil:
			delete(p.connections, m.connectionID)
			go held.close()
		case m.kind == typeNotify && held != nil:
			held.notificationCount.Add(1)
			go p.sendNotification(held, m)
		case m.kind == typeNotify:
			go p.replyToNotification(m, syscall.ENODEV)
		}
		p.mu.Unlock()
	}
}

func (p *process) sendNotification(held *heldConnection, m message) {
	err := held.useDevice(func(device int) error {
		_, err := unix.Write(device, m.payload)
		return err
	})
	held.notificationCount.Add(-1)
	errno, _ := errors.AsType[syscall.Errno](err)
	p.replyToNotification(m, errno)
}

func (p *process) replyToNotification(m message, errno syscall.Errno) {
	// The peer may have ended.
	_ = sendMessage(p.control, message{kind: typeNotified, callID: m.callID, payload: binary.LittleEndian.AppendUint32(nil, uint32(errno))})
}

func (h *heldConnection) useDevice(use func(device int) error) error {
	h.deviceMu.RLock()
	defer h.deviceMu.RUnlock()
	return use(h.device)
}

func (h *heldConnection) close() {
	h.deviceMu.Lock()
	defer h.deviceMu.Unlock()
	_ = errors.Join(unix.Close(h.device), h.journal.Close()) // Neither has buffered data.
	h.device = -1
}

func (p *process) listConnections() (connections []*heldConnection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, held := range p.connections {
		connections = append(connections, held)
	}
	return connections
}

// waitForPeerExit reports false after exitTimeout.
func (p *process) waitForPeerExit() bool {
	isOwnThread := func(header *fuse.InHeader) bool {
		return unix.Access(fmt.Sprintf("/proc/%d/task/%d", p.peerID, header.Pid), unix.F_OK) == nil
	}
	for deadline := time.Now().Add(exitTimeout); time.Now().Before(deadline); {
		select {
		case <-p.isPeerGone:
			return true
		case <-time.After(pollInterval):
		}
		for _, held := range p.listConnections() {
			held.failReceivedRequests(isOwnThread, syscall.ENOMEM) // Any other error of a LOOKUP would detach the entry.
		}
	}
	return false
}

func matchAny(*fuse.InHeader) bool { return true }

func (h *heldConnection) answerRequest(request []byte, matches func(*fuse.InHeader) bool, errno syscall.Errno) {
	if header := (*fuse.InHeader)(unsafe.Pointer(&request[0])); header.Unique != 0 && matches(header) {
		reply := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})), Status: -int32(errno), Unique: header.Unique}
		_ = h.useDevice(func(device int) error { // The request may have been answered.
			_, err := unix.Write(device, unsafe.Slice((*byte)(unsafe.Pointer(&reply)), reply.Length))
			return err
		})
	}
}

func (h *heldConnection) failReceivedRequests(matches func(*fuse.InHeader) bool, errno syscall.Errno) {
	if err := journal.VisitRecords(h.journal, journal.KindRequest, func(request []byte) { h.answerRequest(request, matches, errno) }); err != nil {
		slog.Warn("reading a journal failed", "error", err)
	}
}

// failRequestsWhile answers every request with ENOTCONN, on the connections for which isNeeded is true.
func (p *process) failRequestsWhile(isNeeded func(*heldConnection) bool) {
	request := make([]byte, maxRequestSize)
	for isRunning := true; isRunning; {
		isRunning = false
		for _, held := range p.listConnections() {
			if !isNeeded(held) {
				continue
			}
			isRunning = true
			held.failReceivedRequests(matchAny, syscall.ENOTCONN)
			for held.useDevice(func(device int) error { _, err := unix.Read(device, request); return err }) == nil && isNeeded(held) {
				held.answerRequest(request, matchAny, syscall.ENOTCONN)
			}
			time.Sleep(pollInterval)
		}
	}
}

// waitForNextPeer reports whether another keeper now holds the connections.
func (p *process) waitForNextPeer(timeout time.Duration) (isReplaced bool) {
	_ = p.listener.SetDeadline(time.Now().Add(timeout)) // Accept reports a closed listener.
	for len(p.listConnections()) > 0 {
		stopGap := p.startGap()
		socket, err := p.listener.AcceptUnix()
		if stopGap(); err != nil {
			slog.Warn("ending the mounts, because no peer has resumed them", "timeout", timeout.String(), "error", err)
			return false
		}
		last, err := p.serveNextPeer(socket)
		if err == nil {
			return last == typeReplaced // The exit closes the socket.
		}
		slog.Warn("handing over the mounts failed", "error", errors.Join(err, socket.Close()))
	}
	return false
}

// serveNextPeer returns the type of the message that has ended the exchange.
func (p *process) serveNextPeer(socket *net.UnixConn) (messageType, error) {
	if err := cmp.Or(CheckSameUser(socket), socket.SetDeadline(time.Now().Add(handoverTimeout))); err != nil {
		return 0, err
	}
	m, err := receiveMessage(socket)
	if err != nil && m.kind == typeTake { // A peer of another protocol version mounts again.
		return typeEnd, nil
	} else if err != nil || m.kind != typeTake {
		return m.kind, err
	}
	for _, held := range p.listConnections() {
		err = cmp.Or(err, sendMessage(socket, message{kind: typeConnection, descriptors: []int{held.device, int(held.journal.Fd())}}))
	}
	if err = cmp.Or(err, sendMessage(socket, message{kind: typeTaken})); err == nil {
		m, err = receiveMessage(socket)
	}
	return m.kind, err
}
