package rpc

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

// LocalServer serves methods to local processes on a Unix socket. Every user may connect to root's, and only root
// and its own user to any other. Each Caller carries the credentials that the kernel recorded for the connecting process.
type LocalServer struct {
	server     *server
	socketPath string
}

// ServeLocal starts a LocalServer at socketPath. It replaces a socket that no process is listening on.
func ServeLocal(socketPath string, methods *Mux) (*LocalServer, error) {
	listener, err := listenOnSocket(socketPath)
	if errors.Is(err, syscall.EADDRINUSE) && isStaleSocket(socketPath) {
		if err = os.Remove(socketPath); err == nil {
			listener, err = listenOnSocket(socketPath)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", socketPath, err)
	}
	// Only root's server is for every user. Another user's could not act for them safely.
	isShared, mode := os.Geteuid() == 0, os.FileMode(0o600)
	if isShared {
		mode = 0o666
	}
	if err := os.Chmod(socketPath, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	metrics := newMetrics(nil)
	var connections userConnections
	authenticate := func(connection net.Conn) (*stream, Caller, error) {
		raw, err := connection.(*net.UnixConn).SyscallConn()
		if err != nil {
			return nil, Caller{}, err
		}
		caller, err := getLocalCaller(raw)
		if err == nil && !isShared && caller.UID != 0 && int(caller.UID) != os.Geteuid() { // It connected before the Chmod.
			err = fmt.Errorf("uid %d may not use the socket of uid %d", caller.UID, os.Geteuid())
		}
		if err == nil {
			err = connections.admitConnection(caller.UID, raw)
		}
		if err != nil {
			return nil, Caller{}, err
		}
		established, err := openStream(connection, nil, metrics)
		return established, caller, err
	}
	return &LocalServer{server: startServer(listener, methods, authenticate, slog.Default(), metrics), socketPath: socketPath}, nil
}

func listenOnSocket(socketPath string) (listener *net.UnixListener, err error) {
	err = withShortSocketPath(socketPath, func(shortPath string) error {
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: shortPath, Net: "unix"}); err == nil {
			listener.SetUnlinkOnClose(false)
		}
		return err
	})
	return listener, err
}

func connectToSocket(ctx context.Context, socketPath string) (connection net.Conn, err error) {
	err = withShortSocketPath(socketPath, func(shortPath string) error {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", shortPath)
		return err
	})
	return connection, err
}

func isStaleSocket(socketPath string) bool {
	if info, err := os.Lstat(socketPath); err != nil || info.Mode().Type() != fs.ModeSocket {
		return false
	}
	connection, err := connectToSocket(context.Background(), socketPath)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// Close removes the socket, ends every connection and cancels the running handlers, without waiting for them.
func (s *LocalServer) Close() error {
	err := os.Remove(s.socketPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, s.server.close())
}

// LocalClient calls a LocalServer over one connection. After that connection ends, the next call opens another,
// so state that the server keeps per connection can disappear between two calls. It is safe for concurrent use.
type LocalClient struct {
	pool       connectionPool
	socketPath string
}

// DialLocal connects to the LocalServer at socketPath. A failure is errkind.Unavailable.
func DialLocal(ctx context.Context, socketPath string) (*LocalClient, error) {
	c := &LocalClient{socketPath: socketPath}
	c.pool = connectionPool{dial: c.dial, metrics: newMetrics(nil), maxConnections: defaultMaxConnections, isLocal: true}
	c.pool.initialize()
	connection, err := c.pool.getConnection(connectionKey{address: socketPath}, "local", nil, time.Time{})
	if err == nil {
		err = connection.waitForDial(ctx)
	}
	if err != nil {
		c.pool.close()
		return nil, errkind.Unavailable.Errorf("connect to %s: %w: %w", socketPath, ErrTransport, err)
	}
	return c, nil
}

func (c *LocalClient) dial(ctx context.Context, socketPath string) (*stream, error) {
	connection, err := connectToSocket(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	if err := checkServerUser(connection.(*net.UnixConn)); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return openDialedStream(ctx, connection, nil, c.pool.metrics)
}

// Call is Transport.Call to the client's server.
func (c *LocalClient) Call(ctx context.Context, method *Method, request, response Message) error {
	return c.pool.call(ctx, c.socketPath, method, request, response)
}

// Close ends the connection. Calls in progress fail.
func (c *LocalClient) Close() error {
	c.pool.close()
	return nil
}
