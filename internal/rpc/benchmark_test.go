package rpc_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

// startUsageMeasurement returns a function that reports what this process and its ended children have used since.
func startUsageMeasurement(b *testing.B) (reportUsage func()) {
	getUsage := func() (processorNanoseconds, switchCount int64) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			require.NoError(b, syscall.Getrusage(who, &usage))
			processorNanoseconds += usage.Utime.Nano() + usage.Stime.Nano()
			switchCount += usage.Nvcsw + usage.Nivcsw
		}
		return processorNanoseconds, switchCount
	}
	startNanoseconds, startSwitchCount := getUsage()
	return func() {
		nanoseconds, switchCount := getUsage()
		b.ReportMetric(float64(nanoseconds-startNanoseconds)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(switchCount-startSwitchCount)/float64(b.N), "context-switches/op")
	}
}

// BenchmarkCall measures calls with a 64-byte request over one loopback TLS connection, both ends in this process.
func BenchmarkCall(b *testing.B) {
	for _, scenario := range []struct{ responseSize, callerCount int }{
		{64, 1}, {64, 16}, {64, 256}, {256 << 10, 1}, {256 << 10, 8}, {4 << 20, 4}, {32 << 20, 2},
	} {
		b.Run(fmt.Sprintf("bytes=%d/callers=%d", scenario.responseSize, scenario.callerCount), func(b *testing.B) {
			client, server := startEndpoint(b, rpc.Config{}), startEndpoint(b, rpc.Config{})
			request, response := rpctest.NewRandomMessage(64, 0), rpctest.NewRandomMessage(scenario.responseSize, 1)
			rpc.Handle(server, rpctest.BulkMethod, func(context.Context, *rpc.Caller, *rpctest.Message) (*rpctest.Message, error) {
				return response, nil
			})
			ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
			defer cancel()
			b.SetBytes(int64(scenario.responseSize))
			b.ResetTimer()
			reportUsage := startUsageMeasurement(b)
			var callCount atomic.Int64
			var callers errgroup.Group
			for range scenario.callerCount {
				callers.Go(func() (err error) {
					for err == nil && callCount.Add(1) <= int64(b.N) {
						err = client.Call(ctx, server.Address(), rpctest.BulkMethod, request, &rpctest.Message{})
					}
					return err
				})
			}
			require.NoError(b, callers.Wait())
			reportUsage()
		})
	}
}

// BenchmarkDial measures the first call on a new connection, both ends in this process.
func BenchmarkDial(b *testing.B) {
	server, credentials := startEndpoint(b, rpc.Config{}), issueCredentials(b, authority, rpc.RolePeer, time.Hour)
	reportUsage := startUsageMeasurement(b)
	for b.Loop() {
		client, err := rpc.Listen(rpc.Config{Credentials: credentials})
		require.NoError(b, err)
		require.NoError(b, callEcho(b, client, server.Address()))
		require.NoError(b, client.Close())
	}
	reportUsage()
}
