package keeper

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/keeper/presence"
)

// restartInterval separates the attempts to replace a keeper that has died.
const restartInterval = time.Second

// Config describes a peer's keeper.
type Config struct {
	// SocketPath is the peer's own socket.
	SocketPath string
	// Timeout is how long the keeper waits for the next peer.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Client is a peer's side of its keeper, which it replaces if that dies. It is safe for concurrent use.
type Client struct {
	config Config

	// mu also orders the messages to the keeper.
	mu sync.Mutex
	// link is nil while no keeper runs.
	link        *link
	connections map[uint64]*Connection
	// inherited are those of the previous peer that nobody has taken.
	inherited []*Connection
	lastID    uint64
	// isStarted is set by the first connection. Until then no process is needed.
	isStarted, isStopping, isFrozen bool
}

// link is the socket to one keeper process.
type link struct {
	socket *net.UnixConn
	// calls has a chan syscall.Errno for the ID of each notification in progress.
	calls    sync.Map
	isClosed chan struct{}
}

// Connection is a FUSE connection that the keeper holds.
type Connection struct {
	Journal *journal.Journal

	client *Client
	id     uint64
	device int
	// freeze is guarded by the client's lock.
	freeze func()
}

// Start starts a keeper, which takes over the connections of the previous one. The previous peer must have ended.
func Start(config Config) (*Client, error) {
	c := &Client{config: config, connections: map[uint64]*Connection{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	previous, err := dialKeeper(config.SocketPath)
	if previous != nil {
		defer previous.Close()
		err = c.takeConnectionsLocked(previous)
	}
	if err != nil {
		config.Logger.Warn("the mounts of the previous peer cannot be resumed", "error", err)
	}
	if len(c.connections) > 0 {
		if err := c.ensureStartedLocked(); err != nil {
			return nil, err
		}
	}
	if previous != nil {
		_ = sendMessage(previous, message{kind: typeReplaced}) // It may have ended.
	}
	return c, nil
}

func (c *Client) ensureStartedLocked() error {
	if c.isStarted || c.isStopping {
		return nil
	}
	if err := c.startProcessLocked(); err != nil {
		return fmt.Errorf("start the keeper: %w", err)
	}
	c.isStarted = true
	return nil
}

// dialKeeper returns nil if no keeper runs.
func dialKeeper(socketPath string) (socket *net.UnixConn, err error) {
	err = WithShortAddress(socketPath+presence.SocketSuffix, func(address string) (err error) {
		socket, err = net.DialUnix(socketNetwork, nil, &net.UnixAddr{Name: address})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(CheckSameUser(socket), socket.SetDeadline(time.Now().Add(exitTimeout+handoverTimeout))); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// EndMounts makes the keeper of the peer at socketPath exit, if there is one, so that calls on its mounts fail with ENOTCONN.
// That peer must have ended.
func EndMounts(socketPath string) error {
	socket, err := dialKeeper(socketPath)
	if socket == nil && err == nil {
		return os.RemoveAll(socketPath + presence.SocketSuffix) // A keeper that was killed has left it.
	} else if err != nil {
		return err
	}
	defer socket.Close()
	if sendMessage(socket, message{kind: typeEnd}) == nil { // It may be exiting already.
		if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("wait for the keeper of %q to exit: %w", socketPath, err)
		}
	}
	return nil
}

func (c *Client) takeConnectionsLocked(previous *net.UnixConn) (journalErr error) {
	if err := sendMessage(previous, message{kind: typeTake}); err != nil {
		return err
	}
	for {
		m, err := receiveMessage(previous)
		if err != nil || m.kind != typeConnection {
			return errors.Join(journalErr, err)
		}
		opened, err := journal.Open(wrapDescriptor(m.descriptors[1]))
		if journalErr = errors.Join(journalErr, err); err != nil {
			closeDescriptors(m.descriptors[0])
			continue
		}
		connection := c.addConnectionLocked(m.descriptors[0], opened)
		c.inherited = append(c.inherited, connection)
	}
}

func (c *Client) addConnectionLocked(device int, state *journal.Journal) *Connection {
	c.lastID++
	added := &Connection{Journal: state, client: c, id: c.lastID, device: device}
	c.connections[added.id] = added
	return added
}

// startProcessLocked gives the socket's name to the new keeper only once that has every connection.
func (c *Client) startProcessLocked() error {
	return WithShortAddress(c.config.SocketPath+presence.SocketSuffix, func(address string) error {
		temporaryAddress := address + ".new"
		_ = os.Remove(temporaryAddress) // Listen reports a file that is still there.
		listener, err := net.ListenUnix(socketNetwork, &net.UnixAddr{Name: temporaryAddress})
		if err != nil {
			return err
		}
		defer listener.Close()
		started, err := c.spawnProcess(listener)
		if err != nil {
			return err
		}
		for _, connection := range c.connections {
			err = cmp.Or(err, sendMessage(started.socket, connection.newMessage()))
		}
		if err = cmp.Or(err, os.Chmod(temporaryAddress, 0o600)); err == nil {
			err = os.Rename(temporaryAddress, address)
		}
		if err != nil {
			return errors.Join(err, sendMessage(started.socket, message{kind: typeStopping}), started.socket.Close())
		}
		c.link = started
		go c.receiveReplies(started)
		return nil
	})
}

// spawnProcess returns once the keeper is ready.
func (c *Client) spawnProcess(listener *net.UnixListener) (*link, error) {
	listenerFile, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer listenerFile.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	keeperEnd := wrapDescriptor(pair[1])
	socket, err := convertToSocket(wrapDescriptor(pair[0]))
	if err != nil {
		return nil, errors.Join(err, keeperEnd.Close())
	}
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{ProcessName, c.config.SocketPath, c.config.Timeout.String()}, Dir: "/",
		Env: []string{"GOMAXPROCS=2"}, Stderr: os.Stderr, ExtraFiles: []*os.File{keeperEnd, listenerFile},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGUSR1, Setsid: true}}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig is sent when this thread ends, at an exit or an exec, even if another never does.
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- errors.Join(err, keeperEnd.Close()); err == nil {
			_ = command.Wait() // receiveReplies reports the end.
		}
	}()
	if err = <-started; err == nil {
		_, err = receiveMessage(socket)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &link{socket: socket, isClosed: make(chan struct{})}, nil
}

// receiveReplies runs until the keeper has died, and then replaces it.
func (c *Client) receiveReplies(l *link) {
	for m, err := receiveMessage(l.socket); err == nil; m, err = receiveMessage(l.socket) {
		if result, isWaiting := l.calls.LoadAndDelete(m.callID); isWaiting {
			result.(chan syscall.Errno) <- syscall.Errno(binary.LittleEndian.Uint32(m.payload))
		}
	}
	close(l.isClosed)
	_ = l.socket.Close() // Its other end is gone.
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.link = nil; !c.isStopping; {
		err := c.startProcessLocked()
		if err == nil {
			c.config.Logger.Warn("the keeper has died, and was replaced")
			return
		}
		c.config.Logger.Warn("replacing the keeper failed, so the mounts would not outlive this process", "error", err)
		c.mu.Unlock()
		time.Sleep(restartInterval)
		c.mu.Lock()
	}
}

// sendLocked ignores the death of the keeper, because the next one gets the whole state.
func (c *Client) sendLocked(m message) {
	if c.link != nil {
		_ = sendMessage(c.link.socket, m)
	}
}

// CheckResumable fails if another process could not resume the mounts now.
func (c *Client) CheckResumable() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isStarted && (c.link == nil || isClosed(c.link.isClosed)) {
		return errors.New("the keeper is not running")
	}
	for _, connection := range c.connections {
		if connection.Journal.HasOverflowed() {
			return errors.New("the journal of a mount has overflowed")
		}
	}
	return nil
}

// Freeze makes every connection leave its requests to the next process.
func (c *Client) Freeze() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isFrozen = true
	for _, connection := range c.connections {
		if connection.freeze != nil {
			connection.freeze()
		}
	}
}

// OnFreeze sets the function that Client.Freeze calls, or calls it if that has happened.
func (c *Connection) OnFreeze(freeze func()) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	if c.freeze = freeze; c.client.isFrozen {
		freeze()
	}
}

// Stop makes the mounts end with this process.
func (c *Client) Stop() error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isStopping = true
	c.sendLocked(message{kind: typeStopping})
	return os.RemoveAll(c.config.SocketPath + presence.SocketSuffix)
}

// TakeConnections returns, once, the connections of the previous peer whose journal has a record of kind that matches. The
// caller resumes or closes each. A nil Client has none.
func (c *Client) TakeConnections(kind journal.Kind, matches func(*journal.Codec) bool) (taken []*Connection) {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inherited = slices.DeleteFunc(c.inherited, func(connection *Connection) bool {
		decoder := connection.Journal.PeekRecord(kind)
		isMatch := decoder != nil && matches(decoder)
		if isMatch {
			taken = append(taken, connection)
		}
		return isMatch
	})
	return taken
}

// CloseUntaken ends the connections of the previous peer that TakeConnections has not returned.
func (c *Client) CloseUntaken() {
	c.mu.Lock()
	untaken := c.inherited
	c.inherited = nil
	c.mu.Unlock()
	for _, connection := range untaken {
		connection.Close()
	}
}

// AddConnection gives the keeper a duplicate of device, which is non-blocking, and takes ownership of state.
func (c *Client) AddConnection(device int, state *journal.Journal) (*Connection, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.ensureStartedLocked(); err != nil {
		return nil, err
	}
	duplicate, err := duplicateDescriptor(device)
	if err != nil {
		return nil, err
	}
	added := c.addConnectionLocked(duplicate, state)
	c.sendLocked(added.newMessage())
	return added, nil
}

func duplicateDescriptor(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

func (c *Connection) newMessage() message {
	return message{kind: typeConnection, connectionID: c.id, descriptors: []int{c.device, int(c.Journal.File.Fd())}}
}

// OpenDevice returns a new descriptor of the connection.
func (c *Connection) OpenDevice() (int, error) { return duplicateDescriptor(c.device) }

// Close closes the keeper's descriptor and the journal.
func (c *Connection) Close() {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	delete(c.client.connections, c.id)
	c.client.sendLocked(message{kind: typeRemove, connectionID: c.id})
	_ = errors.Join(unix.Close(c.device), c.Journal.Close()) // Neither has buffered data.
}

// SendNotification has the keeper write notification to the device. isSent is false if no keeper is running.
func (c *Connection) SendNotification(notification []byte) (errno syscall.Errno, isSent bool) {
	client, result := c.client, make(chan syscall.Errno, 1)
	client.mu.Lock()
	client.lastID++
	l, callID := client.link, client.lastID
	client.mu.Unlock()
	if l == nil {
		return 0, false
	}
	l.calls.Store(callID, result)
	if sendMessage(l.socket, message{kind: typeNotify, connectionID: c.id, callID: callID, payload: notification}) != nil {
		l.calls.Delete(callID)
		return 0, false
	}
	select {
	case errno = <-result:
		return errno, true
	case <-l.isClosed:
		return 0, false
	}
}
