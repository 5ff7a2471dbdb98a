// Package launch is the caller's side of `pumalo run`: it asks the peer for a view, enters a mount namespace that shows
// the view, and executes the command. The command replaces the calling process, so signals, the exit code, the terminal
// and every limit need no forwarding. See journal/task-views.md.
package launch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/process"
)

// docs/formats/task-socket.md describes the messages.
const (
	// The version of a request is mountsVersion plus the flags of what it accepts.
	mountsVersion, launcherFlag, viewNumbersFlag = 1, 1, 2
	maxVersion                                   = mountsVersion + launcherFlag + viewNumbersFlag
	// These replace the staging directory in a reply.
	launcherText, attachedText = "launcher", "attached"
	// StatisticsMessage is the request for a Recording.
	StatisticsMessage = "statistics"
	// finishMessage follows a reply that has the launcher, or ends a Recording.
	finishMessage = "finish"
	// SocketSuffix is appended to the path of a peer's socket.
	SocketSuffix = ".tasks"
	// StagingInfix follows the name of a peer's socket in the name of a staging directory.
	StagingInfix = ".staging-"
	// MaxMessageBytes bounds a request or reply.
	MaxMessageBytes = 64 << 10
	// maxDescriptorCount is the number of descriptors in a Reply.
	maxDescriptorCount = 2
	// maxWritePathCount bounds the mounts that the peer creates for one task.
	maxWritePathCount = 1024
)

// Request asks a peer for a view.
type Request struct {
	Timeout time.Duration
	// When is empty for the current tree.
	When string
	// WritePaths are the directories, from the tree's root, that the caller will mount on.
	WritePaths      []string
	AcceptsLauncher bool
	// AcceptsViewNumbers allows directories whose inode numbers differ from the live mount's from bit mounttable.ViewNumberShift on.
	AcceptsViewNumbers bool
}

// Reply has one of: StagingDirectory, View and Sentinel, Launcher, IsAttached, or Report.
type Reply struct {
	// StagingDirectory is where the view is mounted until the connection ends.
	StagingDirectory string
	// Sentinel and View are detached mounts. The task lasts at least as long as any copy of Sentinel.
	Sentinel, View *os.File
	// Launcher is the program of package launcher. Another reply follows the caller's next message.
	Launcher *os.File
	// IsAttached means that the peer has mounted the view in the namespace that the launcher created.
	IsAttached bool
	// Report is a JSON object, which answers the messages of a Recording.
	Report []byte
}

func joinFields(fields ...string) []byte { return []byte(strings.Join(fields, "\x00")) }

func splitFields(message []byte) []string { return strings.Split(string(message), "\x00") }

// Encode returns the message of r.
func (r Request) Encode() []byte {
	version := mountsVersion
	if r.AcceptsLauncher {
		version += launcherFlag
	}
	if r.AcceptsViewNumbers {
		version += viewNumbersFlag
	}
	return joinFields(append([]string{strconv.Itoa(version), r.Timeout.String(), r.When}, r.WritePaths...)...)
}

// DecodeRequest is the inverse of Request.Encode.
func DecodeRequest(message []byte) (Request, error) {
	fields := splitFields(message)
	version, _ := strconv.Atoi(fields[0]) // An error gives a value outside the range.
	if len(message) > MaxMessageBytes || len(fields) < 3 || version < mountsVersion || version > maxVersion {
		return Request{}, errkind.Invalid.Errorf("expected a request of protocol version %d to %d and at most %d bytes; "+
			"use the peer's release of pumalo", mountsVersion, maxVersion, MaxMessageBytes)
	}
	timeout, err := time.ParseDuration(fields[1])
	if err != nil || timeout <= 0 {
		return Request{}, errkind.Invalid.Errorf("the timeout is %q, expected a positive duration", fields[1])
	}
	flags := version - mountsVersion
	request := Request{Timeout: timeout, When: fields[2], WritePaths: fields[3:], AcceptsLauncher: flags&launcherFlag != 0, AcceptsViewNumbers: flags&viewNumbersFlag != 0}
	return request, checkWritePaths(request.WritePaths)
}

func checkWritePaths(paths []string) error {
	if len(paths) > maxWritePathCount {
		return errkind.TooLarge.Errorf("there are %d --write directories, and the limit is %d", len(paths), maxWritePathCount)
	}
	for _, path := range paths {
		if path != "" && (path[0] != '/' || filepath.Clean(path) != path) || isWithin(path, controlPath) {
			return errkind.Invalid.Errorf("the write path is %q, expected a clean path from the root of the current tree", path)
		}
	}
	return nil
}

// EncodeReply returns the message and the control message of reply, or of err if that is not nil.
func EncodeReply(reply Reply, err error) (message, control []byte) {
	if err != nil {
		text := strings.ReplaceAll(err.Error(), "\x00", "")
		return joinFields(strconv.Itoa(int(errkind.Of(err))), text[:min(len(text), MaxMessageBytes/2)]), nil
	}
	var descriptors []int
	for _, file := range []*os.File{reply.Sentinel, reply.View, reply.Launcher} {
		if file != nil {
			descriptors = append(descriptors, int(file.Fd()))
		}
	}
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	text := reply.StagingDirectory
	switch {
	case reply.Launcher != nil:
		text = launcherText
	case reply.IsAttached:
		text = attachedText
	case reply.Report != nil:
		text = string(reply.Report)
	}
	return joinFields(strconv.Itoa(int(errkind.None)), text), control
}

func decodeReply(message []byte, files []*os.File) (reply Reply, err error) {
	kindField, text, isComplete := strings.Cut(string(message), "\x00")
	kind, err := strconv.ParseUint(kindField, 10, 8)
	switch {
	case err != nil || !isComplete:
		return reply, errkind.Unavailable.Errorf("the peer closed the connection without a reply")
	case errkind.Kind(kind) != errkind.None:
		return reply, errkind.Kind(kind).Errorf("%s", text)
	case strings.HasPrefix(text, "{"):
		reply.Report = []byte(text)
	case text == attachedText:
		reply.IsAttached = true
	case text == launcherText && len(files) == 1:
		reply.Launcher = files[0]
	case text == "" && len(files) == 2:
		reply.Sentinel, reply.View = files[0], files[1]
	case text == launcherText || text == "":
		return reply, errors.New("the peer's reply lacks its descriptors; the process may have too many open files")
	default:
		reply.StagingDirectory = text
	}
	return reply, nil
}

// WithTaskSocketAddress calls use with an address of the task socket of the peer at socketPath, however long that is.
func WithTaskSocketAddress(socketPath string, use func(address string) error) error {
	nameIndex := strings.LastIndexByte(socketPath, '/') + 1
	directory, err := unix.Open(socketPath[:nameIndex]+".", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return use(GetDescriptorPath(directory) + "/" + socketPath[nameIndex:] + SocketSuffix)
}

// GetDescriptorPath returns the link in /proc to a descriptor of this process.
func GetDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// taskSocket is a connection to a peer's task socket.
type taskSocket struct{ descriptor int }

// connect connects to the peer at socketPath.
func connect(socketPath string) (taskSocket, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return taskSocket{}, err
	}
	if err := WithTaskSocketAddress(socketPath, func(address string) error { return unix.Connect(descriptor, &unix.SockaddrUnix{Name: address}) }); err != nil {
		return taskSocket{}, errors.Join(err, unix.Close(descriptor))
	}
	// The caller executes and mounts the descriptors of the reply.
	server, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err == nil && !process.IsRootOrSelf(server.Uid) {
		err = fmt.Errorf("the socket belongs to uid %d, expected root or uid %d", server.Uid, os.Geteuid())
	}
	if err != nil {
		return taskSocket{}, errors.Join(err, unix.Close(descriptor))
	}
	return taskSocket{descriptor}, nil
}

// requestView connects to the peer at socketPath, sends request and waits for the reply.
func requestView(socketPath string, request Request) (taskSocket, Reply, error) {
	message := request.Encode()
	if len(message) > MaxMessageBytes {
		return taskSocket{}, Reply{}, errkind.TooLarge.Errorf("WHEN and the --write paths have %d bytes, and the limit is %d",
			len(message), MaxMessageBytes)
	}
	connection, err := connect(socketPath)
	if err != nil {
		return connection, Reply{}, errkind.Unavailable.Errorf("%w at %q: %w", ErrNoPeer, socketPath+SocketSuffix, err)
	}
	reply, err := connection.exchangeMessages(message, request.Timeout)
	if (request.AcceptsViewNumbers || request.AcceptsLauncher) && errors.Is(err, errkind.Invalid) {
		_ = unix.Close(connection.descriptor)
		// Earlier peers lack viewNumbersFlag, and one of 0.2.0 also launcherFlag.
		request.AcceptsLauncher, request.AcceptsViewNumbers = request.AcceptsLauncher && request.AcceptsViewNumbers, false
		return requestView(socketPath, request)
	}
	return connection, reply, err
}

// exchangeMessages sends message and waits for the reply.
func (c taskSocket) exchangeMessages(message []byte, timeout time.Duration) (Reply, error) {
	if err := unix.Send(c.descriptor, message, unix.MSG_NOSIGNAL); err != nil {
		return Reply{}, fmt.Errorf("send the request: %w: %w", errConnectionLost, err)
	}
	buffer, control := make([]byte, MaxMessageBytes), make([]byte, unix.CmsgSpace(4*maxDescriptorCount))
	for deadline := time.Now().Add(timeout); time.Until(deadline) > 0; {
		// The receive reports any error.
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLIN}}, int(min(time.Until(deadline), time.Minute).Milliseconds())+1)
		length, controlLength, _, _, err := unix.Recvmsg(c.descriptor, buffer, control, unix.MSG_CMSG_CLOEXEC)
		switch {
		case err == nil && length == 0 || errors.Is(err, unix.ECONNRESET):
			return Reply{}, errConnectionLost
		case err == nil:
			return decodeReply(buffer[:length], ParseFiles(control[:controlLength]))
		case !errors.Is(err, unix.EAGAIN):
			return Reply{}, errkind.Unavailable.Errorf("receive the peer's reply: %w", err)
		}
	}
	return Reply{}, errkind.Unavailable.Errorf("the peer did not answer within %v", timeout)
}

// ParseFiles returns the descriptors of a control message.
func ParseFiles(control []byte) (files []*os.File) {
	messages, _ := unix.ParseSocketControlMessage(control)
	for index := range messages {
		descriptors, _ := unix.ParseUnixRights(&messages[index])
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "received descriptor"))
		}
	}
	return files
}
