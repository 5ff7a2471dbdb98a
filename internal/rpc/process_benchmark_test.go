package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

const (
	serverAuthorityVariable = "PUMALO_BENCHMARK_AUTHORITY"
	serverProcessCount      = 8
	smallMessageSize        = 64
)

// serveEchoes prints an RPC address and a plain TCP address, and echoes on both until standard input ends.
func serveEchoes(b *testing.B, authorityDirectory string) {
	issuer, err := pki.LoadAuthority(authorityDirectory)
	require.NoError(b, err)
	endpoint := startEndpoint(b, rpc.Config{Credentials: issueCredentials(b, issuer, rpc.RolePeer, time.Hour)})
	rpc.Handle(endpoint, rpctest.InlineMethod, rpctest.Echo)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	fmt.Println(endpoint.Address(), listener.Addr())
	connection, err := listener.Accept()
	require.NoError(b, err)
	go func() { _, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection}) }()
	_, _ = io.Copy(io.Discard, os.Stdin)
	syscall.Exit(0)
}

type serverProcess struct {
	address         string
	plainConnection net.Conn
	stop            func()
}

func startServerProcess(b *testing.B, authorityDirectory string) (server serverProcess) {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=CallBetweenProcesses")
	command.Env = append(os.Environ(), serverAuthorityVariable+"="+authorityDirectory)
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	var plainAddress string
	_, err = fmt.Fscan(output, &server.address, &plainAddress)
	require.NoError(b, err)
	server.plainConnection, err = net.Dial("tcp", plainAddress)
	require.NoError(b, err)
	server.stop = func() { require.NoError(b, errors.Join(server.plainConnection.Close(), input.Close(), command.Wait())) }
	return server
}

// BenchmarkCallBetweenProcesses makes one small call at a time, to each of several processes in turn. Like a cluster's
// nodes, each process is idle between two messages. Case tcp is the limit: an echo without TLS or framing.
func BenchmarkCallBetweenProcesses(b *testing.B) {
	if directory := os.Getenv(serverAuthorityVariable); directory != "" {
		serveEchoes(b, directory)
	}
	authorityDirectory := b.TempDir()
	require.NoError(b, authority.Save(authorityDirectory))
	client, message := startEndpoint(b, rpc.Config{}), rpctest.NewRandomMessage(smallMessageSize, 0)
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	measure := func(name string, call func(serverProcess) error) {
		b.Run(name, func(b *testing.B) {
			var servers []serverProcess
			for range serverProcessCount {
				servers = append(servers, startServerProcess(b, authorityDirectory))
			}
			reportUsage := startUsageMeasurement(b)
			for index := 0; b.Loop(); index++ {
				if err := call(servers[index%serverProcessCount]); err != nil {
					b.Fatal(err)
				}
			}
			for _, server := range servers {
				server.stop()
			}
			reportUsage()
		})
	}
	measure("tcp", func(server serverProcess) error {
		_, writeErr := server.plainConnection.Write(message.Data)
		_, readErr := io.ReadFull(server.plainConnection, message.Data)
		return errors.Join(writeErr, readErr)
	})
	for _, method := range []*rpc.Method{rpctest.InlineMethod, rpctest.SmallMethod} {
		measure(method.Name, func(server serverProcess) error {
			return client.Call(ctx, server.address, method, message, &rpctest.Message{})
		})
	}
}
