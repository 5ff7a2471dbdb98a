package namespace_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/version"
)

const alwaysOnPeerCount = 2

// slowDiskTransport delays the blocks for the always-on peers, as a busy disk does.
type slowDiskTransport struct {
	rpc.Transport
	delay *atomic.Int64
}

func (s slowDiskTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if store, _ := request.(*replicationpb.StoreRequest); (address == "peer-0" || address == "peer-1") && len(store.GetBlocks()) > 0 {
		select {
		case <-time.After(time.Duration(s.delay.Load())):
		case <-ctx.Done():
		}
	}
	return s.Transport.Call(ctx, address, method, request, response)
}

// saveWithSlowAlwaysOnPeers has four workstations create files in shared directories, and change each one. It calls check
// when a change is acknowledged.
func saveWithSlowAlwaysOnPeers(t *testing.T, delay time.Duration, check func(duration time.Duration, hasAlwaysOnCopies bool)) {
	synctest.Test(t, func(t *testing.T) {
		var currentDelay atomic.Int64
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 8, Configure: func(index int, config *replicationtest.PeerConfig) {
			config.Replication.AlwaysOn = new(index < alwaysOnPeerCount)
			config.Replication.Transport = slowDiskTransport{config.Replication.Transport, &currentDelay}
		}})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		time.Sleep(2 * time.Minute)
		hasAlwaysOnCopy := func(root id.Version) bool {
			return slices.ContainsFunc(cluster.Peers[:alwaysOnPeerCount], func(peer *replicationtest.Peer) bool {
				_, isStored := peer.Store.Stat(id.Hash(root))
				return isStored
			})
		}
		var directories []id.Identity
		for index := range 3 {
			directories = append(directories, createNode(t, cluster.Namespaces[2], fmt.Sprint("shot", index), newDirectory).Identity)
		}
		currentDelay.Store(int64(delay))
		var writers sync.WaitGroup
		for index := range 48 {
			peer, directory := cluster.Namespaces[alwaysOnPeerCount+index%4], directories[index%len(directories)]
			writers.Go(func() {
				time.Sleep(time.Duration(index/12) * time.Second)
				save := func(change func(context.Context) (bool, error)) {
					ctx, cancel := context.WithTimeout(t.Context(), namespace.DefaultTimeout)
					defer cancel()
					startTime := time.Now()
					if hasCopies, err := change(ctx); assert.NoError(t, err) {
						check(time.Since(startTime), hasCopies)
					}
				}
				var file id.Identity
				save(func(ctx context.Context) (bool, error) {
					created, err := peer.Create(ctx, superuser, namespace.Entry{Directory: directory, Name: fmt.Sprint(index)}, newFile)
					if file = created.Identity; err != nil {
						return false, err
					}
					hasFileCopy := hasAlwaysOnCopy(created.Pointer.Version)
					parent, err := peer.Tree.At(created.Pointer.Index).Load(ctx, directory)
					return hasFileCopy && hasAlwaysOnCopy(parent.Pointer.Version), err
				})
				save(func(ctx context.Context) (bool, error) {
					changed, err := peer.EditAttributes(ctx, superuser, file, func(_ *namespace.Credentials, root *version.Root) error {
						root.Mode = 0o600
						return nil
					})
					return hasAlwaysOnCopy(changed.Pointer.Version), err
				})
			})
		}
		writers.Wait()
		require.EqualValues(t, 16, resolveNode(t, cluster.Namespaces[2], "shot0").Root.Content.Size)
	})
}

func TestAcknowledgedChangesHaveACopyOnSlowAlwaysOnPeers(t *testing.T) {
	saveWithSlowAlwaysOnPeers(t, 3*time.Second, func(_ time.Duration, hasAlwaysOnCopies bool) { assert.True(t, hasAlwaysOnCopies) })
}

func TestStalledAlwaysOnPeersFailNoChange(t *testing.T) {
	saveWithSlowAlwaysOnPeers(t, time.Minute, func(duration time.Duration, _ bool) { assert.Less(t, duration, 11*time.Second) })
}
