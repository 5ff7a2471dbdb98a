package rpc_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

// These tests encode the wire format by hand, as docs/formats/wire-protocol.md describes it.
const (
	preface = "PUMALO\x00\x01"

	requestType, responseType, pingType = 1, 3, 5
)

func encodeHeader(size uint32, frameType byte, method *rpc.Method) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, size), frameType, 0)
	return append(binary.BigEndian.AppendUint16(header, method.ID), make([]byte, 8)...)
}

// dialWithoutRPC opens a TLS connection to the test's own server and exchanges the prefaces.
func dialWithoutRPC(t *testing.T, server *rpc.Endpoint, config *tls.Config) (net.Conn, error) {
	connection, err := tls.Dial("tcp", server.Address(), config)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	if _, err = io.WriteString(connection, preface); err == nil {
		_, err = io.ReadFull(connection, make([]byte, len(preface)))
	}
	return connection, err
}

func newPeerTLSConfig(t *testing.T) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*issueCredentials(t, authority, rpc.RolePeer, time.Hour).GetCertificate()}}
}

func TestHandshakeNeedsCertificateAndTLS13(t *testing.T) {
	server := startEndpoint(t, rpc.Config{})
	_, err := dialWithoutRPC(t, server, &tls.Config{InsecureSkipVerify: true})
	require.Error(t, err)

	config := newPeerTLSConfig(t)
	_, err = dialWithoutRPC(t, server, config)
	require.NoError(t, err)
	config.MaxVersion = tls.VersionTLS12
	_, err = dialWithoutRPC(t, server, config)
	require.Error(t, err)
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	for name, header := range map[string][]byte{
		"size above the message limit": encodeHeader(rpc.MaxMessageSize+1, requestType, rpctest.SmallMethod),
		"unknown frame type":           encodeHeader(0, 99, rpctest.SmallMethod),
		"response sent to a server":    encodeHeader(0, responseType, rpctest.SmallMethod),
		"ping with a payload":          encodeHeader(1, pingType, rpctest.SmallMethod),
	} {
		connection, err := dialWithoutRPC(t, server, newPeerTLSConfig(t))
		require.NoError(t, err)
		_, err = connection.Write(header)
		require.NoError(t, err)
		reply, err := io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, name)
		require.Empty(t, reply, name)
		require.NoError(t, callEcho(t, client, server.Address()), name)
	}
}

func TestOversizedRequestIsRefusedBeforeItsPayloadAndNeverStored(t *testing.T) {
	connection, err := dialWithoutRPC(t, startEndpoint(t, rpc.Config{}), newPeerTLSConfig(t))
	require.NoError(t, err)
	readResponseKind := func() errkind.Kind {
		for header := make([]byte, rpc.FrameHeaderSize); ; {
			_, err := io.ReadFull(connection, header)
			require.NoError(t, err)
			_, err = io.CopyN(io.Discard, connection, int64(binary.BigEndian.Uint32(header)))
			require.NoError(t, err)
			if header[4] == responseType {
				return errkind.Kind(header[5])
			}
		}
	}
	payloadAndNextRequest := append(make([]byte, rpc.MaxMessageSize), encodeHeader(0, requestType, rpctest.SmallMethod)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)

	_, err = connection.Write(encodeHeader(rpc.MaxMessageSize, requestType, rpctest.SmallMethod))
	require.NoError(t, err)
	require.Equal(t, errkind.TooLarge, readResponseKind())
	_, err = connection.Write(payloadAndNextRequest)
	require.NoError(t, err)
	require.Equal(t, errkind.None, readResponseKind())

	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rpc.MaxMessageSize))
}

func TestConnectionWithoutTLSIsClosed(t *testing.T) {
	connection, err := net.Dial("tcp", startEndpoint(t, rpc.Config{}).Address())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write([]byte("PUMALO\x00\x01"))
	require.NoError(t, err)
	reply, _ := io.ReadAll(connection)
	require.NotContains(t, string(reply), "PUMALO")
}
