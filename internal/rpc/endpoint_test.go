package rpc_test

import (
	"context"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

var authority = pki.NewAuthority()

func issueCredentials(t testing.TB, issuer *pki.Authority, role rpc.Role, lifetime time.Duration) *pki.Credentials {
	credentials, err := issuer.IssueCredentials("node", role, time.Now().Add(lifetime))
	require.NoError(t, err)
	return credentials
}

// startEndpoint starts a peer's endpoint that echoes the test methods, with defaults for the unset fields of config.
func startEndpoint(t testing.TB, config rpc.Config) *rpc.Endpoint {
	if config.Credentials == nil {
		config.Credentials = issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	}
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	endpoint, err := rpc.Listen(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	rpc.Handle(endpoint, rpctest.SmallMethod, rpctest.Echo)
	return endpoint
}

func callEcho(t testing.TB, client *rpc.Endpoint, address string) error {
	return client.Call(t.Context(), address, rpctest.SmallMethod, &rpctest.Message{}, &rpctest.Message{})
}

func waitUntilEchoSucceeds(t *testing.T, client *rpc.Endpoint, address string) {
	require.Eventually(t, func() bool { return callEcho(t, client, address) == nil }, 20*time.Second, 10*time.Millisecond)
}

// connectAndGetCaller makes one call and returns the caller as the server saw it.
func connectAndGetCaller(t *testing.T, client, server *rpc.Endpoint) *rpc.Caller {
	callers := make(chan *rpc.Caller, 1)
	rpc.Handle(server, rpctest.InlineMethod, func(_ context.Context, caller *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
		callers <- caller
		return request, nil
	})
	require.NoError(t, client.Call(t.Context(), server.Address(), rpctest.InlineMethod, &rpctest.Message{}, &rpctest.Message{}))
	return <-callers
}

func TestTransportSuite(t *testing.T) {
	t.Parallel()
	rpctest.RunSuite(t, func(t *testing.T) (client, server rpctest.Transport) {
		return startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	})
}

func TestUntrustedCertificatesAreRefusedInBothDirections(t *testing.T) {
	revoked := issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	trustedCredentials := issueCredentials(t, authority, rpc.RolePeer, time.Hour)
	trustedCredentials.AddRevokedKeys([][]byte{revoked.GetPublicKey()})
	trusted := startEndpoint(t, rpc.Config{Credentials: trustedCredentials})
	for expectedText, credentials := range map[string]*pki.Credentials{
		"not issued by this cluster": issueCredentials(t, pki.NewAuthority(), rpc.RolePeer, time.Hour),
		"expired":                    issueCredentials(t, authority, rpc.RolePeer, -time.Hour),
		"revoked":                    revoked,
	} {
		untrusted := startEndpoint(t, rpc.Config{Credentials: credentials})
		require.ErrorIs(t, callEcho(t, untrusted, trusted.Address()), errkind.Unavailable)
		require.ErrorContains(t, callEcho(t, trusted, untrusted.Address()), expectedText)
	}

	tokenHolder := startEndpoint(t, rpc.Config{Credentials: issueCredentials(t, authority, rpc.RolePeerToken, time.Hour)})
	require.ErrorIs(t, callEcho(t, tokenHolder, trusted.Address()), errkind.AccessDenied)
	require.ErrorContains(t, callEcho(t, trusted, tokenHolder.Address()), "may not accept connections")
}

func TestCloseConnectionsEndsBothDirections(t *testing.T) {
	first, second := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	accepted, dialed := connectAndGetCaller(t, second, first), connectAndGetCaller(t, first, second)
	first.CloseConnections(func(*x509.Certificate) error { return errkind.AccessDenied })
	<-accepted.Disconnected
	<-dialed.Disconnected
}

func TestRestartedServerIsReachable(t *testing.T) {
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	require.NoError(t, callEcho(t, client, server.Address()))
	require.NoError(t, server.Close())
	for range 3 {
		require.ErrorIs(t, callEcho(t, client, server.Address()), rpc.ErrTransport)
	}
	startEndpoint(t, rpc.Config{ListenAddress: server.Address()})
	waitUntilEchoSucceeds(t, client, server.Address())
}

func TestProbeReachesAServerRightAfterAFailedDial(t *testing.T) {
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{ListenAddress: "127.3.7.1:0"}) // No other test takes its port.
	probeMethod := *rpctest.SmallMethod
	probeMethod.AlwaysDials = true
	sendProbe := func() error {
		return client.Call(t.Context(), server.Address(), &probeMethod, &rpctest.Message{}, &rpctest.Message{})
	}
	require.NoError(t, server.Close())
	require.ErrorIs(t, sendProbe(), rpc.ErrTransport)
	startEndpoint(t, rpc.Config{ListenAddress: server.Address()})
	require.NoError(t, sendProbe())
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	client, server := startEndpoint(t, rpc.Config{IdleTimeout: time.Millisecond}), startEndpoint(t, rpc.Config{})
	<-connectAndGetCaller(t, client, server).Disconnected
	require.NoError(t, callEcho(t, client, server.Address()))
}

func TestConnectionLimitEvictsIdleConnection(t *testing.T) {
	t.Parallel()
	client := startEndpoint(t, rpc.Config{MaxConnections: 1})
	oldest := connectAndGetCaller(t, client, startEndpoint(t, rpc.Config{}))
	for {
		select {
		case <-oldest.Disconnected:
			return
		case <-time.After(200 * time.Millisecond):
			require.NoError(t, callEcho(t, client, startEndpoint(t, rpc.Config{}).Address()))
		}
	}
}

func TestSlowHandlerOutlivesSilenceTimeout(t *testing.T) {
	t.Parallel()
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	rpc.Handle(server, rpctest.SmallMethod, func(_ context.Context, _ *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
		time.Sleep(2 * rpc.SilenceTimeout)
		return request, nil
	})
	require.NoError(t, callEcho(t, client, server.Address()))
}

// startProxy forwards connections to target. After freeze, the connections that are open forward nothing more.
func startProxy(t *testing.T, target string) (address string, freeze func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var generation atomic.Int32
	forward := func(destination, source net.Conn, initialGeneration int32) {
		context.AfterFunc(t.Context(), func() { _ = source.Close() })
		for generation.Load() == initialGeneration {
			data := make([]byte, 4096)
			size, err := source.Read(data)
			if err != nil || generation.Load() != initialGeneration {
				return
			}
			_, _ = destination.Write(data[:size])
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", target); err == nil {
				go forward(dialed, accepted, generation.Load())
				go forward(accepted, dialed, generation.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { generation.Add(1) }
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	address, freeze := startProxy(t, server.Address())
	require.NoError(t, callEcho(t, client, address))
	freeze()
	require.ErrorIs(t, callEcho(t, client, address), errkind.OutcomeUnknown)
	waitUntilEchoSucceeds(t, client, address)
}

func TestOneWayRequestsDetectSilentConnection(t *testing.T) {
	t.Parallel()
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	var hasArrived atomic.Bool
	rpc.Handle(server, rpctest.InlineMethod, func(_ context.Context, _ *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
		hasArrived.Store(true)
		return request, nil
	})
	address, freeze := startProxy(t, server.Address())
	require.NoError(t, callEcho(t, client, address))
	freeze()
	require.Eventually(t, func() bool {
		_ = client.Send(address, rpctest.InlineMethod, &rpctest.Message{})
		return hasArrived.Load()
	}, 20*time.Second, 50*time.Millisecond)
}

func TestFullQueueRefusesSendAndSparesSmallMethods(t *testing.T) {
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	rpc.Handle(server, rpctest.BulkMethod, rpctest.Echo)
	address, freeze := startProxy(t, server.Address())
	require.NoError(t, client.Call(t.Context(), address, rpctest.BulkMethod, &rpctest.Message{}, &rpctest.Message{}))
	freeze()
	request := rpctest.NewRandomMessage(1<<20, 0)
	var err error
	for index := 0; err == nil && index < 100; index++ {
		err = client.Send(address, rpctest.BulkMethod, request)
	}
	require.ErrorIs(t, err, errkind.Overloaded)
	require.NoError(t, callEcho(t, client, address))
}
