package rpctest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/rpc"
)

// Observer is an rpc.ProgressObserver that counts its calls.
type Observer struct {
	ProgressCount, DeliveryCount atomic.Int64
}

// RecordProgress implements rpc.ProgressObserver.
func (o *Observer) RecordProgress() { o.ProgressCount.Add(1) }

// RecordDelivery implements rpc.ProgressObserver.
func (o *Observer) RecordDelivery() { o.DeliveryCount.Add(1) }

func testDeliveryReport(t *testing.T, client, server Transport) {
	var observer Observer
	rpc.Handle(server, BulkMethod, Echo)
	for _, size := range []int{rpc.DeliveryReportSize, rpc.DeliveryReportSize + 1} {
		require.NoError(t, client.Call(rpc.WithProgressObserver(t.Context(), &observer), server.Address(), BulkMethod, NewRandomMessage(size, 0), &Message{}))
	}
	require.EqualValues(t, 1, observer.DeliveryCount.Load())
}

func testQueueReports(t *testing.T, client, server Transport) {
	var observer Observer
	rpc.Handle(server, BulkMethod, func(ctx context.Context, _ *rpc.Caller, request *Message) (*Message, error) {
		// Only the second and third checks find the queue advancing.
		checkCount, isDone := 0, make(chan struct{})
		defer rpc.ReportWhileQueued(ctx, func() bool {
			if checkCount++; checkCount == 4 {
				close(isDone)
			}
			return checkCount == 2 || checkCount == 3
		})()
		<-isDone
		return request, nil
	})
	require.NoError(t, client.Call(rpc.WithProgressObserver(t.Context(), &observer), server.Address(), BulkMethod, &Message{}, &Message{}))
	require.EqualValues(t, 2, observer.ProgressCount.Load())
}

func testLastReceiveTime(t *testing.T, client, server Transport) {
	rpc.Handle(server, SmallMethod, Echo)
	rpc.Handle(server, BulkMethod, Echo)
	require.Zero(t, client.GetLastReceiveTime(server.Address()))
	for _, method := range []*rpc.Method{SmallMethod, BulkMethod, SmallMethod} {
		startTime := time.Now()
		require.NoError(t, client.Call(t.Context(), server.Address(), method, &Message{}, &Message{}))
		require.WithinRange(t, client.GetLastReceiveTime(server.Address()), startTime, time.Now())
	}
	require.Zero(t, server.GetLastReceiveTime(client.Address()), "a request does not prove that its sender is reachable")
}
