package archive_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

type testPeer = replicationtest.Peer

const (
	testDelay       = 20 * time.Second
	testGracePeriod = 20 * time.Second
	// absenceGracePeriod is how long a slot waits for its peer outside a shortage.
	absenceGracePeriod = 60 * testGracePeriod
	largeSize          = 24 << 10
)

type options struct {
	peerCount int
	// oldPeerCount peers, the first ones, run no archive, as in an earlier release.
	oldPeerCount int
	// alwaysOnCount peers, the first ones, are declared always on.
	alwaysOnCount int
	capacity      int64
	delay         time.Duration
	// copyBytesPerSecond limits the repair of whole copies.
	copyBytesPerSecond int64
}

// fixture is a cluster on a fake clock.
type fixture struct {
	*replicationtest.Cluster
	options
	t        *testing.T
	random   *rand.Rand
	archives map[*testPeer]*archivetest.Peer

	// garbageLimits makes a block garbage in the copies and fragments with an older stamp, as a mark does.
	garbageLimits sync.Map // id.Hash to id.Epoch
	// dialedLinks has both addresses of each direct call that carried fragments to or from a peer that was no overlay neighbor,
	// unless it used an open connection for blocks.
	dialedLinks sync.Map
	// intercept, if set, runs in place of each call of an archive.
	intercept atomic.Pointer[interceptor]
}

type interceptor func(method *rpc.Method, request rpc.Message, call func() error) error

type observedTransport struct {
	rpc.Transport
	overlay *overlay.Node
	fixture *fixture
}

func (o observedTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	isConnected := method.Bulk && method.Name == "archive.Add" && !o.GetLastReceiveTime(address).IsZero()
	if (method.Name == "archive.Add" || method.Name == "archive.Fetch") && address != o.Address() && !isConnected &&
		!slices.ContainsFunc(o.overlay.GetNeighbors(), func(neighbor overlay.Contact) bool { return neighbor.Address == address }) {
		o.fixture.dialedLinks.Store([2]string{o.Address(), address}, true)
	}
	call := func() error { return o.Transport.Call(ctx, address, method, request, response) }
	if intercept := o.fixture.intercept.Load(); intercept != nil {
		return (*intercept)(method, request, call)
	}
	return call()
}

func (f *fixture) setIntercept(methodName string, intercept interceptor) {
	f.intercept.Store(new(interceptor(func(method *rpc.Method, request rpc.Message, call func() error) error {
		if method.Name != methodName {
			return call()
		}
		return intercept(method, request, call)
	})))
}

func runWithFixture(t *testing.T, settings options, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		network.SetConditions(simnet.Conditions{MinimumDelay: 250 * time.Microsecond, MaximumDelay: 250 * time.Microsecond})
		t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // messages in flight arrive after the peers have stopped
		f := &fixture{options: settings, t: t, random: rand.New(rand.NewPCG(1, 2)), archives: map[*testPeer]*archivetest.Peer{}}
		f.Cluster = replicationtest.Start(t, replicationtest.Options{PeerCount: settings.peerCount, Network: network, Configure: func(index int, config *replicationtest.PeerConfig) {
			config.Replication.AlwaysOn = new(index < f.alwaysOnCount)
			config.Replication.RepairGracePeriod = testGracePeriod
			config.Replication.RepairBytesPerSecond = settings.copyBytesPerSecond
			config.Overlay.ProbeInterval = 5 * time.Second
			if settings.capacity != 0 {
				config.Store.Capacity = settings.capacity
			}
		}})
		for _, peer := range f.Peers[settings.oldPeerCount:] {
			f.startArchive(peer)
		}
		test(t, f)
	})
}

func (f *fixture) isGarbage(entry blockstore.Entry) bool {
	limit, isUnmarked := f.garbageLimits.Load(entry.Hash)
	return isUnmarked && entry.Epoch < limit.(id.Epoch)
}

func (f *fixture) startArchive(peer *testPeer) {
	attached := archivetest.Attach(f.t, peer, func(config *archive.Config) {
		config.Transport, config.Metrics = observedTransport{peer.Endpoint, peer.Overlay, f}, peer.Metrics
		config.Delay, config.RepairGracePeriod = max(f.delay, testDelay), testGracePeriod
	})
	attached.SetGarbagePredicate(f.isGarbage)
	peer.Service.SetGarbagePredicate(f.isGarbage)
	attached.Start()
	f.archives[peer] = attached
}

func (f *fixture) addPeers(count int) {
	for range count {
		f.startArchive(f.AddPeer())
	}
}

func (f *fixture) killPeers(peers ...*testPeer) {
	for _, peer := range peers {
		peer.Kill()
		if attached := f.archives[peer]; attached != nil {
			attached.Stop()
			delete(f.archives, peer)
		}
	}
}

func (f *fixture) startPeers(peers ...*testPeer) {
	for _, peer := range peers {
		peer.Start()
		f.startArchive(peer)
	}
}

func (f *fixture) wipePeers(peers ...*testPeer) {
	f.killPeers(peers...)
	for _, peer := range peers {
		peer.FS = vfs.NewCrashableMem()
	}
	f.startPeers(peers...)
}

func (f *fixture) getLastPeer() *testPeer {
	running := f.ListRunning()
	return running[len(running)-1]
}

// choosePeers returns random running peers.
func (f *fixture) choosePeers(count int) []*testPeer {
	running := f.ListRunning()
	f.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	return running[:count]
}

func (f *fixture) newBlocks(count, size int) (blocks [][]byte) {
	for range count {
		block := make([]byte, size)
		_, _ = rand.NewChaCha8(id.HashBlock(binary.AppendUvarint(nil, f.random.Uint64()))).Read(block)
		blocks = append(blocks, block)
	}
	return blocks
}

func (f *fixture) upload(blocks [][]byte, epoch id.Epoch) (hashes []id.Hash) {
	f.t.Helper()
	upload := f.getLastPeer().Service.NewUpload(epoch)
	defer upload.Close()
	for _, block := range blocks {
		hash, err := upload.Put(f.t.Context(), block)
		require.NoError(f.t, err)
		hashes = append(hashes, hash)
	}
	require.NoError(f.t, upload.Wait(f.t.Context()))
	return hashes
}

// archiveBlocks stores new blocks with epoch 1, and waits until they are archived.
func (f *fixture) archiveBlocks(count, size int) []id.Hash {
	f.t.Helper()
	hashes := f.upload(f.newBlocks(count, size), 1)
	f.waitUntilArchived()
	return hashes
}

func (f *fixture) getStatus() archive.Status {
	status, err := f.archives[f.getLastPeer()].GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitUntil(description string, timeout time.Duration, isMet func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(2 * time.Second) {
		require.True(f.t, time.Now().Before(deadline), "expected within %s: %s; status: %+v", timeout, description, f.getStatus())
	}
}

func (f *fixture) waitUntilArchived() {
	f.t.Helper()
	f.waitUntil("no unarchived bytes", 5*time.Minute, func() bool { return f.getStatus().UnarchivedBytes == 0 })
}

// listHolders returns the running peers that have a whole copy.
func (f *fixture) listHolders(hash id.Hash) []*testPeer {
	return slices.DeleteFunc(f.ListRunning(), func(peer *testPeer) bool { return !peer.Store.Contains(hash) })
}

// countFragments returns the least and the greatest number of fragments that the running peers have of one of hashes.
func (f *fixture) countFragments(hashes ...id.Hash) (least, greatest int) {
	counts := make([]int, len(hashes))
	for index, hash := range hashes {
		for _, attached := range f.archives {
			counts[index] += len(attached.GetLocalFragments(hash))
		}
	}
	return slices.Min(counts), slices.Max(counts)
}

func (f *fixture) waitForFragmentCount(hashes []id.Hash, expectedCount int, timeout time.Duration) {
	f.t.Helper()
	f.waitUntil("the expected number of fragments of each block", timeout, func() bool {
		least, greatest := f.countFragments(hashes...)
		return least == expectedCount && greatest == expectedCount
	})
}

// countReconstructed returns how many of hashes the archive alone gives.
func (f *fixture) countReconstructed(hashes []id.Hash) (count int) {
	for index, block := range f.archives[f.getLastPeer()].Reconstruct(f.t.Context(), hashes) {
		if block != nil {
			require.Equal(f.t, hashes[index], id.HashBlock(block))
			count++
		}
	}
	return count
}

// sweepBlocks does to hashes what a collection with the given epoch limit does.
func (f *fixture) sweepBlocks(hashes []id.Hash, limit id.Epoch) {
	for _, hash := range hashes {
		f.garbageLimits.Store(hash, limit)
	}
	for _, peer := range f.ListRunning() {
		_, err := peer.Store.Delete(f.t.Context(), hashes, f.isGarbage)
		require.NoError(f.t, err)
	}
}

func (f *fixture) removeGarbage() {
	for _, attached := range f.archives {
		attached.RemoveGarbage(f.t.Context())
	}
}

// deleteCopies deletes whole copies as if each had been found corrupt.
func (f *fixture) deleteCopies(hashes []id.Hash) {
	for _, peer := range f.ListRunning() {
		_, err := peer.Store.Delete(f.t.Context(), hashes, nil)
		require.NoError(f.t, err)
	}
}

func (f *fixture) waitForWholeCopies(hashes []id.Hash, timeout time.Duration) {
	f.t.Helper()
	f.waitUntil("three whole copies of each block", timeout, func() bool {
		return !slices.ContainsFunc(hashes, func(hash id.Hash) bool { return len(f.listHolders(hash)) < 3 })
	})
}

// getSentBytes returns what the current starts of all peers have sent for the given methods.
func (f *fixture) getSentBytes(methods ...string) (total uint64) {
	for _, peer := range f.Peers {
		traffic := peer.Endpoint.GetTrafficByMethod()
		for _, method := range methods {
			total += traffic[method].SentBytes
		}
	}
	return total
}
