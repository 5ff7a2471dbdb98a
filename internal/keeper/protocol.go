// Package keeper lets a peer's mounts outlive its process. The keeper is a child process that holds the descriptor and the
// journal of each FUSE connection, and gives them to the next peer. process.go is that process, and client.go the peer's
// side. See docs/formats/keeper.md and journal/keeper.md.
package keeper

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	// ProtocolVersion is that of the messages between a keeper and the next peer.
	ProtocolVersion = 1

	socketNetwork     = "unixpacket"
	messageHeaderSize = 18
	// maxMessageSize fits a notification with a name.
	maxMessageSize = 8 << 10
)

// messageType is part of the format.
type messageType uint8

const (
	// typeReady is the keeper's first message to its peer.
	typeReady messageType = iota + 1
	// typeConnection has the device and the journal of a connection, in either direction.
	typeConnection
	// typeRemove closes a connection.
	typeRemove
	// typeNotify has a message for the device of a connection, and typeNotified the errno of that write.
	typeNotify
	typeNotified
	// typeStopping makes the keeper end the mounts as soon as its peer has ended.
	typeStopping
	// typeTake asks for each typeConnection, which typeTaken follows. typeReplaced then makes the keeper exit.
	typeTake
	typeTaken
	typeReplaced
	// typeEnd makes a keeper without a peer end the mounts.
	typeEnd
)

type message struct {
	kind                 messageType
	connectionID, callID uint64
	payload              []byte
	// descriptors are the device and the journal. A device is never an os.File, whose poller each request would wake.
	descriptors []int
}

func sendMessage(socket *net.UnixConn, m message) error {
	data := binary.LittleEndian.AppendUint64([]byte{ProtocolVersion, byte(m.kind)}, m.connectionID)
	data = append(binary.LittleEndian.AppendUint64(data, m.callID), m.payload...)
	var rights []byte
	if len(m.descriptors) > 0 {
		rights = unix.UnixRights(m.descriptors...)
	}
	_, _, err := socket.WriteMsgUnix(data, rights, nil)
	return err
}

func receiveMessage(socket *net.UnixConn) (m message, err error) {
	data, control := make([]byte, maxMessageSize), make([]byte, unix.CmsgSpace(8))
	length, controlLength, _, _, err := socket.ReadMsgUnix(data, control)
	if err != nil || length < messageHeaderSize {
		return m, errors.Join(err, io.EOF)
	}
	if controls, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(controls) == 1 {
		m.descriptors, _ = unix.ParseUnixRights(&controls[0])
	}
	m.kind, m.payload = messageType(data[1]), data[messageHeaderSize:length]
	m.connectionID, m.callID = binary.LittleEndian.Uint64(data[2:]), binary.LittleEndian.Uint64(data[10:])
	if data[0] != ProtocolVersion {
		err = fmt.Errorf("the keeper's protocol has version %d, expected %d", data[0], ProtocolVersion)
	} else if m.kind == typeConnection && len(m.descriptors) != 2 {
		err = fmt.Errorf("connection %d has %d descriptors, expected 2", m.connectionID, len(m.descriptors))
	}
	if err != nil {
		closeDescriptors(m.descriptors...)
	}
	return m, err
}

func wrapDescriptor(descriptor int) *os.File { return os.NewFile(uintptr(descriptor), "keeper") }

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor) // None has buffered data.
	}
}

// WithShortAddress calls use with an address of the Unix socket at socketPath, which is short for any directory.
func WithShortAddress(socketPath string, use func(address string) error) error {
	directory, err := os.OpenFile(filepath.Dir(socketPath), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(socketPath)))
}

// CheckSameUser fails unless the other end of socket is root's or belongs to this process's user.
func CheckSameUser(socket *net.UnixConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var other *unix.Ucred
	if controlErr := raw.Control(func(descriptor uintptr) {
		other, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	}); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	if other.Uid != 0 && int(other.Uid) != os.Geteuid() {
		return fmt.Errorf("the other end of the socket has uid %d, expected %d", other.Uid, os.Geteuid())
	}
	return nil
}

func convertToSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}
