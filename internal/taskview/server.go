// Package taskview is the peer's side of `pumalo run`. It gives each task a mount of a pinned.View, and keeps views,
// with their kernel caches, for later tasks of the same user. See journal/task-views.md.
package taskview

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/mount/pinned"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/taskview/launch"
	"github.com/pumalo/pumalo/internal/taskview/launcher"
)

const (
	// callerTimeout is how long a caller may take to send its request, and to execute the launcher.
	callerTimeout       = time.Minute
	acceptRetryInterval = 100 * time.Millisecond
	// drainTimeout bounds how long a stopped caller, or one that waits for the ring, delays PauseStarts.
	drainTimeout = 5 * time.Second
	// exclusiveWeight is the size of Server.startGate.
	exclusiveWeight = math.MaxInt64
)

// Config holds the dependencies of a Server.
type Config struct {
	// Mount is the template of the views.
	Mount treefs.Config
	// DataDirectory is on the file system that stores the launcher.
	DataDirectory string
	// ResumedViews are those of the tasks that an earlier process has started.
	ResumedViews map[*pinned.View]pinned.Owner
	Metrics      prometheus.Registerer
}

// Server answers on a peer's task socket.
type Server struct {
	Config
	listener *net.UnixListener
	pool     *pool
	// launcher is nil unless the peer is root's.
	launcher *launcher.Launcher
	// startGate is held with weight 1 during each task's start, and with exclusiveWeight by PauseStarts.
	startGate *semaphore.Weighted

	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Start replaces the task socket, so the peer must already serve its own socket.
func Start(config Config) (*Server, error) {
	s := &Server{Config: config, pool: newPool(config), startGate: semaphore.NewWeighted(exclusiveWeight)}
	removeStagingDirectories(config.Mount.SocketPath)
	removeStagingDirectories(s.getPrivateStagingPrefix())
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
	if os.Geteuid() == 0 {
		s.startLauncher()
	}
	s.background.Go(func() { s.acceptConnections(s.listener, s.serveConnection) })
	return s, nil
}

// PauseStarts lets the running starts finish, because a caller that has executed the launcher cannot repeat its request. Later starts wait
// until resume, or until Close makes their callers ask the next process. After drainTimeout it returns without pausing. s may be nil.
func (s *Server) PauseStarts(ctx context.Context) (resume func()) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if s == nil || s.startGate.Acquire(ctx, exclusiveWeight) != nil {
		return func() {}
	}
	return func() { s.startGate.Release(exclusiveWeight) }
}

// Close makes the calls of running tasks fail with ENOTCONN.
func (s *Server) Close() error {
	// The socket goes first, so that a caller whose connection is closed does not connect to this process again.
	err := errors.Join(os.Remove(s.Mount.SocketPath+launch.SocketSuffix), s.listener.Close())
	if s.cancel(); s.launcher != nil {
		err = errors.Join(err, s.launcher.Close())
	}
	s.background.Wait()
	s.pool.close()
	return err
}

func (s *Server) acceptConnections(listener *net.UnixListener, serve func(*net.UnixConn, *unix.Ucred)) {
	for s.lifetime.Err() == nil {
		connection, err := listener.AcceptUnix()
		if err != nil {
			goroutine.Sleep(s.lifetime, acceptRetryInterval)
			continue
		}
		s.background.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(s.lifetime, func() { _ = connection.Close() })()
			if caller, err := readCredentials(connection); err == nil && connection.SetReadDeadline(time.Now().Add(callerTimeout)) == nil {
				serve(connection, caller)
			}
		})
	}
}

func (s *Server) serveConnection(connection *net.UnixConn, caller *unix.Ucred) {
	message := make([]byte, launch.MaxMessageBytes+1)
	length, err := connection.Read(message)
	if err == nil && string(message[:length]) == launch.StatisticsMessage { // It lasts as long as a task, so it must not hold startGate.
		s.serveStatistics(connection, caller)
		return
	}
	if err != nil || s.startGate.Acquire(s.lifetime, 1) != nil {
		return
	}
	defer s.startGate.Release(1)
	request, err := launch.DecodeRequest(message[:length])
	var mounts launch.Reply
	if err == nil {
		mounts, err = s.handleRequest(caller, request)
	}
	reply := mounts
	if err == nil && request.AcceptsLauncher && s.launcher != nil {
		reply, err = s.offerLauncher(connection, caller, request, mounts)
	}
	if err == nil && reply.View != nil && int(caller.Uid) != os.Geteuid() {
		ctx, cancel := s.newRequestContext(request)
		defer cancel()
		reply.View, err = s.createLockedCopy(ctx, mounts.View)
		defer reply.View.Close() // It may be nil.
	}
	sendReply(connection, reply, err)
	_, _ = mounts.Sentinel.Close(), mounts.View.Close() // They may be nil. If the caller is gone, this ends its task.
}

func sendReply(connection *net.UnixConn, reply launch.Reply, err error) {
	message, control := launch.EncodeReply(reply, err)
	_, _, _ = connection.WriteMsgUnix(message, control, nil) // The caller may be gone.
}

// waitForCaller returns at the caller's next message, at the end of the connection, or after callerTimeout.
func waitForCaller(connection *net.UnixConn) {
	_ = connection.SetReadDeadline(time.Now().Add(callerTimeout))
	_, _ = connection.Read(make([]byte, 1))
}

// newRequestContext ends before the caller's timeout, so that the caller learns the cause.
func (s *Server) newRequestContext(request launch.Request) (context.Context, context.CancelFunc) {
	return context.WithTimeout(s.lifetime, request.Timeout-min(request.Timeout/5, time.Second))
}

func (s *Server) handleRequest(caller *unix.Ucred, request launch.Request) (launch.Reply, error) {
	if os.Geteuid() != 0 && int(caller.Uid) != os.Geteuid() {
		return launch.Reply{}, errkind.NotPermitted.Errorf("uid %d may not use the mount of uid %d", caller.Uid, os.Geteuid())
	}
	ctx, cancel := s.newRequestContext(request)
	defer cancel()
	mounts, err := s.pool.startTask(ctx, caller, request)
	if err == nil && mounts.StagingDirectory != "" {
		return detachStagedView(ctx, mounts.StagingDirectory)
	}
	return mounts, err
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
