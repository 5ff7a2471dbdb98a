package launcher

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/process"
)

// Launcher is the program file of one peer process, and the grants that its executions can use.
type Launcher struct {
	// File is an O_PATH descriptor of the program.
	File *os.File
	// Listener is where the program connects. Its owner passes each connection to ServeConnection.
	Listener *net.UnixListener

	mu     sync.Mutex
	grants map[grantKey]*Grant
}

type grantKey struct {
	processID int32
	userID    uint32
}

// Namespace is a mount namespace that the program has created.
type Namespace struct {
	File *os.File
	// Groups are the supplementary groups of its process.
	Groups []uint32
}

// Grant lets one process of one user create one mount namespace.
type Grant struct {
	key    grantKey
	attach func(Namespace) error

	// mu is held during a handshake and the call of attach.
	mu              sync.Mutex
	isEnded, isUsed bool
	err             error
}

// New creates the program on the file system of directory. It needs root.
func New(directory string) (*Launcher, error) {
	name := ("@pumalo-launcher-" + rand.Text() + rand.Text())[:nameLength]
	image, err := buildImage(name, os.Getpid())
	if err != nil {
		return nil, err
	}
	l := &Launcher{grants: make(map[grantKey]*Grant)}
	if l.Listener, err = net.ListenUnix("unixpacket", &net.UnixAddr{Name: name, Net: "unixpacket"}); err != nil {
		return nil, err
	}
	if l.File, err = createFile(directory, image); err != nil {
		return nil, errors.Join(err, l.Listener.Close())
	}
	return l, nil
}

// Close removes the capability of the program. File stays open for the replies that are being sent.
func (l *Launcher) Close() error { return errors.Join(removeCapability(l.File), l.Listener.Close()) }

// AddGrant makes the next execution of the program by caller create a namespace, for which attach is then called.
func (l *Launcher) AddGrant(caller *unix.Ucred, attach func(Namespace) error) *Grant {
	grant := &Grant{key: grantKey{caller.Pid, caller.Uid}, attach: attach}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.grants[grant.key] = grant
	return grant
}

// EndGrant waits for a call of attach that has begun, and returns its result. No call begins afterwards.
func (l *Launcher) EndGrant(grant *Grant) (isUsed bool, err error) {
	l.mu.Lock()
	if l.grants[grant.key] == grant {
		delete(l.grants, grant.key)
	}
	l.mu.Unlock()
	grant.mu.Lock()
	defer grant.mu.Unlock()
	grant.isEnded = true
	return grant.isUsed, grant.err
}

// ServeConnection performs the handshake with an execution of the program. Any process can connect.
func (l *Launcher) ServeConnection(connection *net.UnixConn, caller *unix.Ucred) {
	l.mu.Lock()
	grant := l.grants[grantKey{caller.Pid, caller.Uid}]
	delete(l.grants, grantKey{caller.Pid, caller.Uid})
	l.mu.Unlock()
	if grant == nil {
		return
	}
	grant.mu.Lock()
	defer grant.mu.Unlock()
	if grant.isEnded {
		return
	}
	if namespace, err := receiveNamespace(connection, caller.Pid); err == nil {
		defer namespace.File.Close()
		grant.isUsed, grant.err = true, grant.attach(namespace)
	}
}

// receiveNamespace performs the peer's side of steps 4 to 7.
func receiveNamespace(connection *net.UnixConn, processID int32) (Namespace, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return Namespace{}, err
	}
	// After a failure no credentials arrive.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PASSCRED, 1)
	})
	buffer, control := make([]byte, 1), make([]byte, unix.CmsgSpace(unix.SizeofUcred)) // It has no space for a descriptor.
	if _, err := connection.Write(buffer); err != nil {
		return Namespace{}, err
	}
	_, controlLength, _, _, err := connection.ReadMsgUnix(buffer, control)
	if err != nil {
		return Namespace{}, err
	}
	if !isProof(control[:controlLength]) {
		return Namespace{}, fmt.Errorf("process %d has not proved that it has CAP_SYS_ADMIN", processID)
	}
	status, err := process.ReadStatus(uint32(processID))
	if err != nil {
		return Namespace{}, err
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", processID))
	if err != nil {
		return Namespace{}, err
	}
	// Only the program has the other end, which its exec or exit closes. So if this succeeds, processID was still the program.
	if _, err := connection.Write(buffer); err != nil {
		return Namespace{}, errors.Join(err, file.Close())
	}
	return Namespace{file, status.Groups}, nil
}

// isProof reports whether control has credentials that name this process.
func isProof(control []byte) bool {
	messages, _ := unix.ParseSocketControlMessage(control)
	if len(messages) != 1 {
		return false
	}
	credentials, err := unix.ParseUnixCredentials(&messages[0])
	return err == nil && int(credentials.Pid) == os.Getpid()
}
