package simnet_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const (
	linkBytesPerSecond = 100e6
	oneWayDelay        = time.Millisecond
)

var (
	downloadMethod = &rpc.Method{ID: 1, Name: "test.Download", Callers: rpc.RolePeer, Bulk: true}
	sequenceMethod = &rpc.Method{ID: 2, Name: "test.Sequence", Callers: rpc.RolePeer, Bulk: true, Inline: true, MaxRequestSize: 1 << 20}
)

// startRatedNetwork returns four endpoints, of which 0 and 1 are in zone "0". A download takes one second of a link.
func startRatedNetwork(options simnet.RateOptions) (network *simnet.Network, endpoints []*simnet.Endpoint) {
	network = simnet.New(1)
	network.SetConditions(simnet.Conditions{MinimumDelay: oneWayDelay, MaximumDelay: oneWayDelay})
	network.EnableLinkRates(options)
	network.SetSizeHook(func(encoded []byte) int { return min(len(encoded), 1) * linkBytesPerSecond })
	for index := range 4 {
		endpoint := network.NewEndpoint(strconv.Itoa(index), rpc.RolePeer)
		endpoint.SetLinks(simnet.Links{Zone: strconv.Itoa(index / 2), UplinkBytesPerSecond: linkBytesPerSecond, DownlinkBytesPerSecond: linkBytesPerSecond})
		rpc.Handle(endpoint, downloadMethod, func(context.Context, *rpc.Caller, *replicationpb.Block) (*replicationpb.Block, error) {
			return &replicationpb.Block{Epoch: 1}, nil
		})
		endpoints = append(endpoints, endpoint)
	}
	return network, endpoints
}

func callDownload(t *testing.T, receiver, sender *simnet.Endpoint) error {
	return receiver.Call(t.Context(), sender.Address(), downloadMethod, &replicationpb.Block{}, &replicationpb.Block{})
}

func TestLinkRates(t *testing.T) {
	for name, testCase := range map[string]struct {
		options            simnet.RateOptions
		zoneBytesPerSecond float64
		transfers          [][2]int // sender and receiver
		expectedSeconds    float64  // of each transfer
	}{
		"three links form a pipeline": {zoneBytesPerSecond: linkBytesPerSecond, transfers: [][2]int{{0, 2}}, expectedSeconds: 1},
		"directions are independent":  {transfers: [][2]int{{0, 1}, {1, 0}}, expectedSeconds: 1},
		"shared uplink":               {transfers: [][2]int{{0, 1}, {0, 2}, {0, 3}}, expectedSeconds: 3},
		"shared downlink":             {transfers: [][2]int{{1, 0}, {2, 0}, {3, 0}}, expectedSeconds: 3},
		"shared zone link":            {zoneBytesPerSecond: linkBytesPerSecond / 2, transfers: [][2]int{{0, 2}, {1, 3}}, expectedSeconds: 4},
		"dial delay":                  {options: simnet.RateOptions{DialDelay: time.Second}, transfers: [][2]int{{0, 1}}, expectedSeconds: 2},
		"window of one segment":       {options: simnet.RateOptions{SegmentBytes: 1e5, WindowBytes: 1e5}, transfers: [][2]int{{0, 1}}, expectedSeconds: 3},
		"coarse resolution":           {options: simnet.RateOptions{Resolution: oneWayDelay}, transfers: [][2]int{{0, 1}}, expectedSeconds: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, endpoints := startRatedNetwork(testCase.options)
				network.SetZoneRate("0", "1", testCase.zoneBytesPerSecond)
				startTime := time.Now()
				var calls sync.WaitGroup
				for _, transfer := range testCase.transfers {
					calls.Go(func() {
						assert.NoError(t, callDownload(t, endpoints[transfer[1]], endpoints[transfer[0]]))
						assert.InEpsilon(t, testCase.expectedSeconds, time.Since(startTime).Seconds(), 0.02)
					})
				}
				calls.Wait()
			})
		})
	}
}

func TestLinkRatesKeepOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, endpoints := startRatedNetwork(simnet.RateOptions{})
		network.SetSizeHook(func(encoded []byte) int { return len(encoded) })
		network.SetConditions(simnet.Conditions{MaximumDelay: 10 * oneWayDelay})
		network.SetZoneRate("0", "1", linkBytesPerSecond/2)
		received := make(chan uint32, 100)
		rpc.Handle(endpoints[2], sequenceMethod, func(_ context.Context, _ *rpc.Caller, block *replicationpb.Block) (*replicationpb.Block, error) {
			received <- block.Epoch
			return &replicationpb.Block{}, nil
		})
		for index := range uint32(cap(received)) {
			require.NoError(t, endpoints[0].Send("2", sequenceMethod, &replicationpb.Block{Epoch: index, Data: make([]byte, index%3*100_000)}))
		}
		for index := range uint32(cap(received)) {
			require.Equal(t, index, <-received)
		}
		require.Equal(t, 1, endpoints[2].CountConnections())
		require.Equal(t, uint64(1), endpoints[0].GetTrafficByMethod()[sequenceMethod.Name].DialCount)
		require.Equal(t, endpoints[0].GetTraffic().SentBytes, network.GetZoneBytes("0", "1"))
	})
}

func TestClosedSenderStopsItsTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, endpoints := startRatedNetwork(simnet.RateOptions{})
		time.AfterFunc(time.Second/2, func() { assert.NoError(t, endpoints[0].Close()) })
		require.ErrorIs(t, callDownload(t, endpoints[2], endpoints[0]), rpc.ErrTransport)
		time.Sleep(2 * rpc.SilenceTimeout)
		require.InEpsilon(t, linkBytesPerSecond/2, float64(network.GetZoneBytes("0", "1")), 0.02)
	})
}
