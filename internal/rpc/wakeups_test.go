package rpc_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

// startMeteredProxy forwards one connection to target. From target it forwards only the byte counts that it gets on the channel.
func startMeteredProxy(t *testing.T, target string) (address string, allowances chan<- int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.Dial("tcp", target)
	require.NoError(t, err)
	byteCounts := make(chan int64, 8)
	t.Cleanup(func() { _, _ = listener.Close(), server.Close(); close(byteCounts) })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(server, client) }()
		for byteCount := range byteCounts {
			_, _ = io.CopyN(client, server, byteCount)
		}
	}()
	return listener.Addr().String(), byteCounts
}

func TestPartOfALargeResponseShowsProgress(t *testing.T) {
	t.Parallel()
	const recordSize = 16 << 10
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	expected := rpctest.NewRandomMessage(1<<20, 0)
	rpc.Handle(server, rpctest.BulkMethod, func(_ context.Context, _ *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
		return &rpctest.Message{Data: expected.Data[:len(expected.Data)>>len(request.Data)]}, nil
	})
	address, allowances := startMeteredProxy(t, server.Address())
	var observer rpctest.Observer
	var response rpctest.Message
	results := make(chan error, 1)
	go func() {
		results <- client.Call(rpc.WithProgressObserver(t.Context(), &observer), address, rpctest.BulkMethod, &rpctest.Message{}, &response)
	}()
	for step := range int64(3) {
		allowances <- 3 * recordSize // The handshake and the overhead of the records delay two reports.
		require.Eventually(t, func() bool { return observer.ProgressCount.Load() >= 3*step+1 }, time.Minute, time.Millisecond)
	}
	allowances <- 1 << 30
	require.NoError(t, <-results)
	require.Equal(t, expected.Data, response.Data)

	// A small response after it does not wait for more bytes.
	require.NoError(t, client.Call(t.Context(), address, rpctest.BulkMethod, &rpctest.Message{Data: make([]byte, 16)}, &response))
	require.Len(t, response.Data, 16)
}

func TestHandlerThatWouldBlockRunsAgainOnAWorker(t *testing.T) {
	t.Parallel()
	method := &rpc.Method{ID: 4, Name: "test.TriesInline", Callers: rpc.RolePeer, Bulk: true, TriesInline: true}
	client, server := startEndpoint(t, rpc.Config{}), startEndpoint(t, rpc.Config{})
	var inlineCount atomic.Int32
	isBlocked, resume := make(chan struct{}), make(chan struct{})
	rpc.Handle(server, method, func(ctx context.Context, _ *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
		switch mustBlock := len(request.Data) > 0; {
		case rpc.IsInlineAttempt(ctx) && mustBlock:
			return nil, rpc.ErrWouldBlock
		case rpc.IsInlineAttempt(ctx):
			inlineCount.Add(1)
		case mustBlock:
			close(isBlocked)
			<-resume
		}
		return request, nil
	})
	callWith := func(data []byte) error {
		return client.Call(t.Context(), server.Address(), method, &rpctest.Message{Data: data}, &rpctest.Message{})
	}
	require.NoError(t, callWith(nil))
	require.EqualValues(t, 1, inlineCount.Load())

	results := make(chan error, 1)
	go func() { results <- callWith([]byte{1}) }()
	<-isBlocked
	require.NoError(t, callWith(nil))
	close(resume)
	require.NoError(t, <-results)
}
