package capacity

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestOnePeerMeasuresForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, rootAddress := simnet.New(1), "peer0"
		var measurementCount atomic.Int64
		services := make([]*Service, 100)
		for index := range services {
			endpoint := network.NewEndpoint(fmt.Sprint("peer", index), rpc.RolePeer)
			defer endpoint.Close()
			services[index] = New(Config{
				Transport: endpoint,
				FindRoot: func(context.Context, overlay.ID) (overlay.Contact, error) {
					return overlay.Contact{Address: rootAddress}, nil
				},
				Measure: func(context.Context) (int64, int64, error) {
					time.Sleep(time.Second)
					return 1000, measurementCount.Add(1), nil
				},
			})
		}
		assertFreeBytes := func(service *Service, expected int64) {
			totalBytes, freeBytes, err := service.Get(t.Context())
			assert.NoError(t, err)
			assert.Equal(t, [2]int64{1000, expected}, [2]int64{totalBytes, freeBytes})
		}
		for round := range int64(3) {
			var callers sync.WaitGroup
			for _, service := range services {
				callers.Go(func() { assertFreeBytes(service, round+1) })
			}
			callers.Wait()
			time.Sleep(2 * cacheLifetime)
		}
		require.EqualValues(t, 3, measurementCount.Load())

		rootAddress = "older release"
		defer network.NewEndpoint(rootAddress, rpc.RolePeer).Close()
		assertFreeBytes(services[1], 4)
	})
}
