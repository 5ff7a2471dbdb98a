package simnet_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestTransportSuite(t *testing.T) {
	rpctest.RunSuite(t, func(*testing.T) (client, server rpctest.Transport) {
		network := simnet.New(1)
		network.SetConditions(simnet.Conditions{MaximumDelay: 100 * time.Microsecond})
		return network.NewEndpoint("client", rpc.RolePeer), network.NewEndpoint("server", rpc.RolePeer)
	})
}

func TestOneWayPartitionLosesOnlyResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		network.SetConditions(simnet.Conditions{MinimumDelay: time.Millisecond})
		client, server := network.NewEndpoint("client", rpc.RolePeer), network.NewEndpoint("server", rpc.RolePeer)
		handledCount := 0
		rpc.Handle(server, rpctest.SmallMethod, func(_ context.Context, _ *rpc.Caller, request *rpctest.Message) (*rpctest.Message, error) {
			handledCount++
			return request, nil
		})
		call := func() error {
			return client.Call(t.Context(), "server", rpctest.SmallMethod, &rpctest.Message{}, &rpctest.Message{})
		}

		network.SetReachable("server", "client", false)
		require.ErrorIs(t, call(), errkind.OutcomeUnknown)
		require.Equal(t, 1, handledCount)

		network.Heal()
		server.SetDelay(10 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, call())
		require.Equal(t, 22*time.Millisecond, time.Since(startTime))
		require.EqualValues(t, rpc.FrameHeaderSize, client.GetTraffic().ReceivedBytes)
	})
}
