package gc_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

const purgedMarker = "PURGED"

// delayRule selects the messages that stay in flight until release is called.
type delayRule struct {
	methodName   string
	target       string // empty: all peers
	isResponse   bool
	delayedCount atomic.Int32
	released     chan struct{}
	release      func()
}

type messageDelay = atomic.Pointer[delayRule]

// delayingTransport delivers a delayed message even after the timeout of its call, as a slow link does.
type delayingTransport struct {
	rpc.Transport
	delay *messageDelay
}

func (d delayingTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	rule := d.delay.Load()
	if rule == nil || rule.methodName != method.Name || rule.target != "" && rule.target != address {
		return d.Transport.Call(ctx, address, method, request, response)
	}
	if rule.delayedCount.Add(1); rule.isResponse {
		defer func() { <-rule.released }()
	} else {
		<-rule.released
	}
	return d.Transport.Call(context.WithoutCancel(ctx), address, method, request, response)
}

// delayMessages applies rule to the calls that start while trigger runs, and until at least one has started.
func (f *fixture) delayMessages(rule *delayRule, trigger func()) (release func()) {
	rule.released = make(chan struct{})
	rule.release = sync.OnceFunc(func() { close(rule.released) })
	f.t.Cleanup(rule.release)
	f.delay.Store(rule)
	defer f.delay.Store(nil)
	trigger()
	require.Eventually(f.t, func() bool { return rule.delayedCount.Load() > 0 }, time.Hour, 100*time.Millisecond)
	return rule.release
}

func putMarkedBlocks(t *testing.T, upload storage.Upload, marker string, count int) (hashes []id.Hash) {
	for index := range count {
		hash, err := upload.Put(t.Context(), bytes.Repeat(fmt.Appendf(nil, "%s %d ", marker, index), 3000))
		require.NoError(t, err)
		hashes = append(hashes, hash)
	}
	require.NoError(t, upload.Wait(t.Context()))
	return hashes
}

// storePurgedBlocks stores blocks that no version contains, as after the tombstones of a purge.
func (f *fixture) storePurgedBlocks() []id.Hash {
	upload := f.tree.NewUpload()
	defer upload.Close()
	return putMarkedBlocks(f.t, upload, purgedMarker, 12)
}

func (f *fixture) eraseGarbage() { require.NoError(f.t, f.tryErasure()) }

func (f *fixture) tryErasure() error {
	collector := f.collectors[0]
	return retention.RunWithHold(f.t.Context(), f.tree.Ring, func(ctx context.Context, hold *retention.Hold) error {
		if _, err := hold.Renew(ctx, collector.NewErasureDemand()); err != nil {
			return err
		}
		erasure, err := collector.Erase(ctx, hold, nil)
		if err == nil {
			err = erasure.Wait(ctx)
			require.Zero(f.t, erasure.Report.SkippedPeerCount)
		}
		return err
	})
}

func findMarkedFiles(fileSystem vfs.FS, path string) (paths []string) {
	names, err := fileSystem.List(path)
	if err != nil {
		if data, _ := atomicfile.ReadFile(fileSystem, path); bytes.Contains(data, []byte(purgedMarker)) {
			return []string{path}
		}
	}
	for _, name := range names {
		paths = append(paths, findMarkedFiles(fileSystem, fileSystem.PathJoin(path, name))...)
	}
	return paths
}

// requireErased checks the disks of peers now, and after the background work has had time for several rounds.
func (f *fixture) requireErased(peers []*replicationtest.Peer) {
	f.t.Helper()
	for _, delay := range []time.Duration{0, time.Second, 10 * archivetest.Delay} {
		time.Sleep(delay)
		for _, peer := range peers {
			require.Empty(f.t, findMarkedFiles(peer.FS, "/"), "%s after %s", peer.Name, delay)
		}
	}
}

func (f *fixture) findPeer(hash id.Hash, isHolder bool) *replicationtest.Peer {
	return f.Peers[1+slices.IndexFunc(f.Peers[1:], func(peer *replicationtest.Peer) bool { return peer.Store.Contains(hash) == isHolder })]
}

// Each function puts purged content in flight, and returns the function that delivers it.
var transfersInFlight = map[string]func(f *fixture) (release func()){
	"encoding": func(f *fixture) func() {
		f.startArchives()
		return f.delayMessages(&delayRule{methodName: "archive.Add"}, func() { f.storePurgedBlocks() })
	},
	"neighbor": delayNeighborResponses,
	"restoration": func(f *fixture) func() {
		f.startArchives()
		hashes := f.storePurgedBlocks()
		time.Sleep(10 * archivetest.Delay)
		require.Equal(f.t, len(hashes), f.countReconstructed(hashes))
		return f.delayMessages(&delayRule{methodName: "archive.Fetch", isResponse: true}, func() { f.deleteCopies(hashes) })
	},
	"repair": func(f *fixture) func() {
		hashes := f.storePurgedBlocks()
		return f.delayMessages(&delayRule{methodName: "replication.Fetch", isResponse: true}, func() {
			_, err := f.findPeer(hashes[0], true).Store.Delete(f.t.Context(), hashes, nil)
			require.NoError(f.t, err)
		})
	},
	"upload": func(f *fixture) func() {
		return f.delayMessages(&delayRule{methodName: "replication.Store", target: f.Peers[3].Name}, func() { f.storePurgedBlocks() })
	},
	"prefetch": func(f *fixture) func() {
		hashes := f.storePurgedBlocks()
		return f.delayMessages(&delayRule{methodName: "replication.Fetch", isResponse: true}, func() {
			f.findPeer(hashes[0], false).Service.Prefetch(sliceutil.Map(hashes, blockslice.NewWholeRequest), 0)
		})
	},
}

func TestTransferInFlightLeavesNoPurgedBytes(t *testing.T) {
	for name, startTransfer := range transfersInFlight {
		for _, arrival := range []string{"during the mark", "after the sweep", "after the erasure"} {
			t.Run(name+" arrives "+arrival, func(t *testing.T) {
				runWithFixture(t, func(_ *testing.T, f *fixture) {
					retained := f.saveFile(id.Identity{1}, 1)
					release := startTransfer(f)
					switch arrival {
					case "during the mark":
						f.interceptScan = func(_, _ int, scan func()) { release(); time.Sleep(100 * time.Millisecond); scan() }
					case "after the sweep":
						time.AfterFunc(time.Second, release)
					}
					f.eraseGarbage()
					release()
					f.requireErased(f.Peers)
					f.requireStored(retained.hashes)
				})
			})
		}
	}
}

func TestPeerThatMissedAPurgeSpreadsNoPurgedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startArchives()
		retained, hashes := f.saveFile(id.Identity{1}, 1), f.storePurgedBlocks()
		absent, others := f.Peers[5], f.Peers[:5]
		earlyUpload := f.Namespaces[5].Tree.NewUpload()
		defer earlyUpload.Close()
		f.Isolate(5)
		time.Sleep(30 * time.Second)
		f.eraseGarbage()
		f.collectGarbage() // Its mark no longer covers the buckets that the erasure has emptied.
		require.NotEmpty(t, findMarkedFiles(absent.FS, "/"))

		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		for _, hash := range sliceutil.Filter(hashes, absent.Store.Contains) {
			_, err := others[1].Service.Get(t.Context(), hash)
			require.NoError(t, err)
		}
		f.requireErased(others)
		f.requireStored(putMarkedBlocks(t, earlyUpload, "UNSAVED", 4))

		f.collectors[5].Start()
		time.Sleep(time.Minute)
		f.requireErased(f.Peers)
		f.requireStored(retained.hashes)
		require.NoError(t, others[1].Service.Warm(t.Context(), retained.hashes))
	})
}

func TestWarmKeepsNoPurgedBytesOfAPeerThatMissedThePurge(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		hashes, absent, others := f.storePurgedBlocks(), f.Peers[5], f.Peers[:5]
		f.Isolate(5)
		time.Sleep(30 * time.Second)
		f.eraseGarbage()
		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		hashes = sliceutil.Filter(hashes, absent.Store.Contains)
		require.NotEmpty(t, hashes)
		require.NoError(t, others[1].Service.Warm(t.Context(), hashes))
		f.requireErased(others)
	})
}

func TestNewPeerAdoptsTheLastPurgeWithoutACycle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Isolate(5)
		time.Sleep(30 * time.Second)
		f.storePurgedBlocks()
		f.eraseGarbage()
		before, err := f.collectors[0].GetLastReport(t.Context())
		require.NoError(t, err)
		f.Network.Heal()
		f.collectors[5].Start()
		expected, fence := f.Peers[0].Service.GetFence().GetToken(), f.Peers[5].Service.GetFence()
		require.Eventually(t, func() bool { return fence.GetToken() == expected }, time.Minute, 10*time.Millisecond)
		require.Equal(t, expected, fence.GetRequiredToken())
		after, err := f.collectors[0].GetLastReport(t.Context())
		require.NoError(t, err)
		require.Equal(t, before.StartUnixNano, after.StartUnixNano)
	})
}

func TestRetainedBlocksAreRepairedAndArchivedAfterAPurge(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		retained := f.saveFile(id.Identity{1}, 1)
		f.eraseGarbage()
		f.startArchives()
		time.Sleep(10 * archivetest.Delay)
		require.Equal(t, len(retained.hashes), f.countReconstructed(retained.hashes))
		f.deleteCopies(retained.hashes)
		time.Sleep(10 * archivetest.Delay)
		f.requireStored(retained.hashes)
	})
}

func TestErasureDoesNotWaitForAFailingDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for seed := byte(1); f.Peers[5].Store.GetUsage().LiveBytes == 0; seed++ { // The erasure must write these blocks again.
			f.saveFile(id.Identity{seed}, seed)
		}
		var erasure *gc.Erasure
		f.storePurgedBlocks()
		require.NoError(t, retention.RunWithHold(t.Context(), f.tree.Ring, func(ctx context.Context, hold *retention.Hold) (err error) {
			if _, err = hold.Renew(ctx, f.collectors[0].NewErasureDemand()); err == nil {
				erasure, err = f.collectors[0].Erase(ctx, hold, nil)
			}
			return err
		}))
		f.hasFailingDisk.Store(true) // before the store's maintenance begins
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		require.NoError(t, erasure.Wait(ctx))
		require.EqualValues(t, 1, erasure.Report.SkippedPeerCount)

		f.hasFailingDisk.Store(false)
		time.Sleep(5 * time.Minute)
		f.requireErased(f.Peers)
	})
}
