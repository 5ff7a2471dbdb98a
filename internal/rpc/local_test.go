package rpc_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

func startLocalServer(t testing.TB, socketPath string) rpc.Registry {
	methods := &rpc.Mux{}
	server, err := rpc.ServeLocal(socketPath, methods)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	rpc.Handle(methods, rpctest.SmallMethod, rpctest.Echo)
	return methods
}

func dialLocal(t testing.TB, socketPath string) *rpc.LocalClient {
	client, err := rpc.DialLocal(t.Context(), socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// getShortSocketPath returns a path that package net can use directly.
func getShortSocketPath(t testing.TB) string {
	directory, err := os.MkdirTemp("", "rpc")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

func TestLocalCallerHasPeerCredentialsOnLongPath(t *testing.T) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	require.NoError(t, os.Mkdir(directory, 0o700))
	socketPath := filepath.Join(directory, "peer.sock")
	callers := make(chan *rpc.Caller, 1)
	rpc.Handle(startLocalServer(t, socketPath), rpctest.BulkMethod,
		func(_ context.Context, caller *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
			callers <- caller
			return request, nil
		})
	client := dialLocal(t, socketPath)
	request, response := rpctest.NewRandomMessage(3<<20, 0), &rpctest.Message{}
	require.NoError(t, client.Call(t.Context(), rpctest.BulkMethod, request, response))
	require.Equal(t, request, response)

	caller := <-callers
	groups, err := os.Getgroups()
	require.NoError(t, err)
	require.Equal(t, []int{os.Geteuid(), os.Getegid(), os.Getpid(), len(groups)},
		[]int{int(caller.UID), int(caller.GID), int(caller.PID), len(caller.Groups)})
	require.NoError(t, client.Close())
	<-caller.Disconnected
}

func TestServeLocalReplacesOnlyStaleSocket(t *testing.T) {
	socketPath := getShortSocketPath(t)
	require.NoError(t, os.WriteFile(socketPath, nil, 0o600))
	_, err := rpc.ServeLocal(socketPath, &rpc.Mux{})
	require.ErrorContains(t, err, "address already in use")
	require.NoError(t, os.Remove(socketPath))

	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	require.NoError(t, err)
	listener.SetUnlinkOnClose(false)
	require.NoError(t, listener.Close())
	_, err = rpc.DialLocal(t.Context(), socketPath)
	require.ErrorIs(t, err, errkind.Unavailable)

	startLocalServer(t, socketPath)
	_, err = rpc.ServeLocal(socketPath, &rpc.Mux{})
	require.ErrorContains(t, err, "address already in use")
}

func TestProtocolVersionMismatchIsNamed(t *testing.T) {
	socketPath := getShortSocketPath(t)
	listener, err := net.Listen("unix", socketPath)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = connection.Write([]byte("PUMALO\x00\x09"))
			_, _ = io.Copy(io.Discard, connection)
		}
	}()
	_, err = rpc.DialLocal(t.Context(), socketPath)
	require.ErrorContains(t, err, "wire protocol version 9 and this program uses version 1")
}

// FuzzServerSurvivesFrames checks that any byte sequence ends its own connection only.
func FuzzServerSurvivesFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\x01\x00\x00\x01\x00\x00\x00\x07\x00\x00\x00\x09x"))
	f.Add([]byte("\xff\xff\xff\xff\x01\x00\x00\x01\x00\x00\x00\x07\x00\x00\x00\x00"))
	f.Add([]byte("\x03\xff\xff\xff\x01\x00\x00\x01\x00\x00\x00\x07\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00\x00\x63\x00\x00\x01\x00\x00\x00\x07\x00\x00\x00\x00"))
	socketPath := getShortSocketPath(f)
	startLocalServer(f, socketPath)
	client := dialLocal(f, socketPath)
	f.Fuzz(func(t *testing.T, frames []byte) {
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
		require.NoError(t, err)
		defer connection.Close()
		_, _ = connection.Write(append([]byte("PUMALO\x00\x01"), frames...))
		_ = connection.CloseWrite()
		_, _ = io.Copy(io.Discard, connection)
		require.NoError(t, client.Call(t.Context(), rpctest.SmallMethod, &rpctest.Message{}, &rpctest.Message{}))
	})
}
