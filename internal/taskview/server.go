// Package taskview is the peer's side of `pumalo run`. It gives each task a mount of a mount.View, and keeps views,
// with their kernel caches, for later tasks of the same user. See journal/task-views.md.
package taskview

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

const (
	// callerTimeout is how long a caller may take to send its request, and to enter a staged view.
	callerTimeout       = time.Minute
	acceptRetryInterval = 100 * time.Millisecond
)

// Config holds the dependencies of a Server.
type Config struct {
	// Mount is the template of the views.
	Mount mount.Config
	// DataDirectory is on the file system that stores the launcher.
	DataDirectory string
	Metrics       prometheus.Registerer
}

// Server answers on a peer's task socket.
type Server struct {
	Config
	listener    *net.UnixListener
	pool        *pool
	getLauncher func() *os.File

	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Start replaces the task socket, so the peer must already serve its own socket.
func Start(config Config) (*Server, error) {
	s := &Server{Config: config, pool: newPool(config)}
	s.getLauncher = sync.OnceValue(s.prepareLauncher)
	removeStagingDirectories(config.Mount.SocketPath)
	mode := os.FileMode(0o600)
	if os.Geteuid() == 0 {
		mode = 0o666
	}
	err := launch.WithTaskSocketAddress(config.Mount.SocketPath, func(address string) (err error) {
		if err := os.Remove(address); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if s.listener, err = net.ListenUnix("unixpacket", &net.UnixAddr{Name: address, Net: "unixpacket"}); err != nil {
			return err
		}
		s.listener.SetUnlinkOnClose(false)
		return os.Chmod(address, mode)
	})
	if err != nil {
		return nil, err
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.background.Go(s.acceptConnections)
	return s, nil
}

// Close makes the calls of running tasks fail with ENOTCONN.
func (s *Server) Close() error {
	s.cancel()
	err := errors.Join(os.Remove(s.Mount.SocketPath+launch.SocketSuffix), s.listener.Close())
	s.background.Wait()
	s.pool.close()
	return err
}

func (s *Server) acceptConnections() {
	for s.lifetime.Err() == nil {
		if connection, err := s.listener.AcceptUnix(); err == nil {
			s.background.Go(func() { s.serveConnection(connection) })
		} else {
			goroutine.Sleep(s.lifetime, acceptRetryInterval)
		}
	}
}

func (s *Server) serveConnection(connection *net.UnixConn) {
	defer connection.Close()
	defer context.AfterFunc(s.lifetime, func() { _ = connection.Close() })()
	buffer := make([]byte, launch.MaxMessageBytes+1)
	receiveMessage := func() ([]byte, error) {
		_ = connection.SetReadDeadline(time.Now().Add(callerTimeout))
		length, err := connection.Read(buffer)
		return buffer[:length], err
	}
	message, err := receiveMessage()
	if err != nil {
		return
	}
	reply, err := s.handleRequest(connection, message)
	message, control := launch.EncodeReply(reply, err)
	_, _, _ = connection.WriteMsgUnix(message, control, nil) // If the caller is gone, closing the mounts ends its task.
	_, _ = reply.Sentinel.Close(), reply.View.Close()        // They may be nil.
	if reply.StagingDirectory != "" {
		_, _ = receiveMessage()
		removeStagingDirectory(reply.StagingDirectory)
	}
}

func (s *Server) handleRequest(connection *net.UnixConn, message []byte) (reply launch.Reply, err error) {
	request, err := launch.DecodeRequest(message)
	if err != nil {
		return reply, err
	}
	caller, err := readCredentials(connection)
	if err != nil {
		return reply, err
	}
	if os.Geteuid() != 0 && int(caller.Uid) != os.Geteuid() {
		return reply, errkind.NotPermitted.Errorf("uid %d may not use the mount of uid %d", caller.Uid, os.Geteuid())
	}
	// The peer gives up first, so that the caller learns the cause.
	ctx, cancel := context.WithTimeout(s.lifetime, request.Timeout-min(request.Timeout/5, time.Second))
	defer cancel()
	if reply, err = s.pool.startTask(ctx, caller, request); err == nil && caller.Uid != 0 {
		reply.Launcher = s.getLauncher()
	}
	return reply, err
}

func readCredentials(connection *net.UnixConn) (credentials *unix.Ucred, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return credentials, cmp.Or(controlErr, err)
}

func (s *Server) prepareLauncher() *os.File {
	if os.Geteuid() != 0 {
		return nil
	}
	launcher, err := createLauncher(s.DataDirectory)
	if err != nil {
		s.Mount.Logger.Warn("creating the task launcher failed, so tasks run in user namespaces", "directory", s.DataDirectory, "error", err)
	}
	return launcher
}
