package rpctest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Methods for tests. Peers may call all of them.
var (
	SmallMethod  = &rpc.Method{ID: 1, Name: "test.Small", Callers: rpc.RolePeer | rpc.RoleLocal}
	BulkMethod   = &rpc.Method{ID: 2, Name: "test.Bulk", Callers: rpc.RolePeer | rpc.RoleLocal, Bulk: true, MaxRequestSize: 40 << 20}
	InlineMethod = &rpc.Method{ID: 3, Name: "test.Inline", Callers: rpc.RolePeer, Inline: true}
)

// Echo is a handler that returns its request.
func Echo(_ context.Context, _ *rpc.Caller, request *Message) (*Message, error) { return request, nil }

// NewRandomMessage returns a message of size bytes that derive from seed.
func NewRandomMessage(size int, seed byte) *Message {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return &Message{Data: data}
}

// Transport is a transport that a test can stop.
type Transport interface {
	rpc.Transport
	Close() error
}

// RunSuite tests pairs of transports of role rpc.RolePeer, which newPair connects to each other.
func RunSuite(t *testing.T, newPair func(*testing.T) (client, server Transport)) {
	for name, test := range map[string]func(*testing.T, Transport, Transport){
		"ConcurrentCallsGetTheirOwnResponses": testConcurrentCalls,
		"HandlerErrorKeepsKindAndText":        testHandlerError,
		"RefusedRequests":                     testRefusedRequests,
		"InlineOneWayRequestsArriveInOrder":   testInlineOrder,
		"CancellationReachesHandler":          testCancellation,
		"DeadlineReachesHandler":              testDeadline,
		"ClosedServer":                        testClosedServer,
		"ClosedClientDisconnectsCaller":       testClosedClient,
		"DeliveryOfALargeRequestIsReported":   testDeliveryReport,
		"AdvancingQueueIsReported":            testQueueReports,
		"LastReceiveTime":                     testLastReceiveTime,
	} {
		t.Run(name, func(t *testing.T) {
			client, server := newPair(t)
			test(t, client, server)
		})
	}
}

func testConcurrentCalls(t *testing.T, client, server Transport) {
	rpc.Handle(server, SmallMethod, Echo)
	rpc.Handle(server, BulkMethod, Echo)
	var callers errgroup.Group
	for index, size := range []int{0, 1, 100, 1000, 16 << 10, 64 << 10, 64<<10 + 1, 256 << 10, 300 << 10, 1 << 20, 20 << 20, 36 << 20} {
		method := SmallMethod
		if size > 64<<10 {
			method = BulkMethod
		}
		callers.Go(func() error {
			request := NewRandomMessage(size, byte(index))
			for range min(200, 1+(16<<20)/(size+1)) {
				var response Message
				if err := client.Call(t.Context(), server.Address(), method, request, &response); err != nil {
					return err
				}
				if !bytes.Equal(request.Data, response.Data) {
					return errors.New("the response differs from the request")
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}

func testHandlerError(t *testing.T, client, server Transport) {
	rpc.Handle(server, SmallMethod, func(context.Context, *rpc.Caller, *Message) (*Message, error) {
		return nil, errkind.Stale.Errorf("100%% stale: %w", rpc.ErrTransport)
	})
	err := client.Call(t.Context(), server.Address(), SmallMethod, &Message{}, &Message{})
	require.ErrorIs(t, err, errkind.Stale)
	require.NotErrorIs(t, err, rpc.ErrTransport)
	require.EqualError(t, err, "100% stale: transport failure")
}

func testRefusedRequests(t *testing.T, client, server Transport) {
	ringMethod := &rpc.Method{ID: 4, Name: "test.Ring", Callers: rpc.RoleRing}
	rpc.Handle(server, ringMethod, Echo)
	rpc.Handle(server, SmallMethod, Echo)
	call := func(method *rpc.Method, size int) error {
		return client.Call(t.Context(), server.Address(), method, NewRandomMessage(size, 0), &Message{})
	}
	require.ErrorIs(t, call(BulkMethod, 1), errkind.Unavailable)
	require.ErrorIs(t, call(ringMethod, 1), errkind.AccessDenied)
	require.ErrorIs(t, call(SmallMethod, 64<<10+1), errkind.TooLarge)
	withoutClientLimit := *SmallMethod
	withoutClientLimit.MaxRequestSize = 8 << 20
	require.ErrorIs(t, call(&withoutClientLimit, 8<<20), errkind.TooLarge)
	require.NoError(t, call(SmallMethod, 64<<10))
}

func testInlineOrder(t *testing.T, client, server Transport) {
	const requestCount = 5000
	received := make(chan uint32, requestCount)
	rpc.Handle(server, InlineMethod, func(_ context.Context, _ *rpc.Caller, request *Message) (*Message, error) {
		received <- binary.BigEndian.Uint32(request.Data)
		return request, nil
	})
	for index := range uint32(requestCount) {
		require.NoError(t, client.Send(server.Address(), InlineMethod, &Message{Data: binary.BigEndian.AppendUint32(nil, index)}))
	}
	for index := range uint32(requestCount) {
		require.Equal(t, index, <-received)
	}
}

type blockedRequest struct {
	ctx    context.Context
	caller *rpc.Caller
}

// startBlockedCall returns once the handler of a new call is waiting for the end of its context.
func startBlockedCall(ctx context.Context, client, server Transport) (blockedRequest, <-chan error) {
	requests, result := make(chan blockedRequest, 1), make(chan error, 1)
	rpc.Handle(server, SmallMethod, func(ctx context.Context, caller *rpc.Caller, _ *Message) (*Message, error) {
		requests <- blockedRequest{ctx: ctx, caller: caller}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	go func() { result <- client.Call(ctx, server.Address(), SmallMethod, &Message{}, &Message{}) }()
	return <-requests, result
}

func testCancellation(t *testing.T, client, server Transport) {
	ctx, cancel := context.WithCancel(t.Context())
	request, result := startBlockedCall(ctx, client, server)
	cancel()
	err := <-result
	require.ErrorIs(t, err, errkind.OutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, rpc.ErrTransport)
	<-request.ctx.Done()
	require.ErrorIs(t, client.Call(ctx, server.Address(), SmallMethod, &Message{}, &Message{}), errkind.Canceled)
}

func testDeadline(t *testing.T, client, server Transport) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	request, result := startBlockedCall(ctx, client, server)
	callerDeadline, _ := ctx.Deadline()
	handlerDeadline, _ := request.ctx.Deadline()
	require.False(t, handlerDeadline.Before(callerDeadline))
	require.ErrorIs(t, <-result, errkind.OutcomeUnknown)
}

func testClosedServer(t *testing.T, client, server Transport) {
	request, result := startBlockedCall(t.Context(), client, server)
	require.NoError(t, server.Close())
	err := <-result
	require.ErrorIs(t, err, errkind.OutcomeUnknown)
	require.ErrorIs(t, err, rpc.ErrTransport)
	<-request.ctx.Done()

	err = client.Call(t.Context(), server.Address(), SmallMethod, &Message{}, &Message{})
	require.ErrorIs(t, err, errkind.Unavailable)
	require.ErrorIs(t, err, rpc.ErrTransport)
}

func testClosedClient(t *testing.T, client, server Transport) {
	request, result := startBlockedCall(t.Context(), client, server)
	require.Equal(t, rpc.RolePeer, request.caller.Role)
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-result, errkind.OutcomeUnknown)
	<-request.caller.Disconnected
	<-request.ctx.Done()
}
