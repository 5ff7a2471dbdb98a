package gc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const testRetention = 40 * time.Second

// fixture is a cluster whose first peer writes and coordinates.
type fixture struct {
	// hasFailingDisk fails the syncs of the block store of peer 5.
	hasFailingDisk atomic.Bool
	// hasOtherRing gives the ring of peer 5 another ID.
	hasOtherRing atomic.Bool

	*namespacetest.Cluster
	t          *testing.T
	tree       *tree.Tree
	collectors []*gc.Collector
	archives   []*archivetest.Peer // see startArchives
	delay      messageDelay
	// extraBucketBits misconfigures the peers that start from now on.
	extraBucketBits int

	// interceptScan, if not nil, runs in place of each ScanRetained of a marker, and must call scan.
	interceptScan func(peerIndex, partition int, scan func())
}

type observedRing struct {
	pointer.Ring
	fixture   *fixture
	peerIndex int
}

func (r observedRing) GetRingID() uint64 {
	if r.peerIndex == 5 && r.fixture.hasOtherRing.Load() {
		return r.Ring.GetRingID() + 1
	}
	return r.Ring.GetRingID()
}

func (r observedRing) ScanRetained(ctx context.Context, index id.CommitIndex, partition, partitionCount int, cursor []byte) (page pointer.Retained, err error) {
	scan := func() { page, err = r.Ring.ScanRetained(ctx, index, partition, partitionCount, cursor) }
	if r.fixture.interceptScan == nil {
		scan()
	} else {
		r.fixture.interceptScan(r.peerIndex, partition, scan)
	}
	return page, err
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		configure := func(index int, config *replicationtest.PeerConfig) {
			config.Replication.BucketBits += f.extraBucketBits
			config.Replication.TemporaryDirectory = "/dev/null/full" // no space for local copies
			config.Cache.FS, config.Replication.Transport = config.Store.FS, delayingTransport{config.Replication.Transport, &f.delay}
			config.Store.FS = errorfs.Wrap(config.Store.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if index == 5 && f.hasFailingDisk.Load() && operation.Kind == errorfs.OpFileSyncData {
					return errorfs.ErrInjected
				}
				return nil
			}))
		}
		f.Cluster = namespacetest.Start(t, namespacetest.Options{PeerCount: 6, Retention: testRetention, Configure: configure})
		f.tree = f.Namespaces[0].Tree
		for index, peer := range f.Peers {
			f.addCollector(peer, index)
		}
		test(t, f)
	})
}

// addCollector gives peer a collector that uses the ring client of the namespace with the given index.
func (f *fixture) addCollector(peer *replicationtest.Peer, index int) {
	attached := archivetest.Attach(f.t, peer, func(config *archive.Config) {
		config.Transport = delayingTransport{config.Transport, &f.delay}
	})
	collector := gc.New(gc.Config{
		Ring: observedRing{f.Namespaces[index].Tree.Ring, f, index}, GetRetention: f.Namespaces[index].GetRetention,
		Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service, Store: peer.Store, FS: peer.FS, MarkPath: "mark",
		Archive: attached.Service, HasNoData: true,
	})
	f.t.Cleanup(func() { require.NoError(f.t, collector.Close()) })
	f.archives, f.collectors = append(f.archives, attached), append(f.collectors, collector)
}

// interceptFirstRemoteScan calls inject before the first scan on a peer other than the coordinator.
func (f *fixture) interceptFirstRemoteScan(inject func(peerIndex int)) {
	var isInjected atomic.Bool
	f.interceptScan = func(peerIndex, _ int, scan func()) {
		if peerIndex != 0 && !isInjected.Swap(true) {
			inject(peerIndex)
		}
		scan()
	}
}

// buildContent returns a sparse file with eight tree nodes and eight data blocks that depend on seed.
func (f *fixture) buildContent(upload storage.Upload, seed byte) version.Content {
	editor := f.tree.Versions.NewFileEditor(version.Content{}, upload)
	for index := range int64(8) {
		require.NoError(f.t, editor.WriteAt(f.t.Context(), []byte{seed, byte(index), 1}, index<<30))
	}
	content, err := editor.Flush(f.t.Context())
	require.NoError(f.t, err)
	return content
}

type savedFile struct {
	tree.Node
	hashes []id.Hash
}

func (f *fixture) commitContent(identity id.Identity, content version.Content, upload storage.Upload, sourceIndex id.CommitIndex) savedFile {
	change, _, err := f.tree.Update(f.t.Context(), func(change *tree.Change) error {
		change.RequireUpload(upload)
		change.RequireSource(sourceIndex)
		node, err := change.Load(f.t.Context(), identity)
		if node.Exists() {
			change.Modify(node).Content = content
		} else {
			change.Create(&version.Root{Identity: identity, Kind: version.KindFile, LinkCount: 1, Content: content})
		}
		return err
	})
	require.NoError(f.t, err)
	saved := savedFile{Node: change.GetResult(identity)}
	require.NoError(f.t, f.tree.Versions.WalkBlocks(f.t.Context(), saved.Pointer.Version, func(hash id.Hash, _ bool) bool {
		saved.hashes = append(saved.hashes, hash)
		return true
	}))
	return saved
}

func (f *fixture) saveFile(identity id.Identity, seed byte) savedFile {
	upload := f.tree.NewUpload()
	defer upload.Close()
	return f.commitContent(identity, f.buildContent(upload, seed), upload, 0)
}

func (f *fixture) writeRecord(write pointer.RecordWrite) {
	write.ExpectedRevision = pointer.AnyRevision
	_, err := f.tree.Ring.Commit(f.t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}, Epoch: f.tree.Ring.GetEpoch()})
	require.NoError(f.t, err)
}

func (f *fixture) collectGarbage() *gcpb.Report {
	report, err := f.collectors[0].Collect(f.t.Context(), gc.Options{})
	require.NoError(f.t, err)
	return report
}

// expireHistory lets the next cycle sweep every replaced version that is not pinned.
func (f *fixture) expireHistory() {
	require.Zero(f.t, f.collectGarbage().DeletedCopyCount)
	time.Sleep(testRetention * 5 / 4)
}

// saveGarbageAndCurrent saves two versions of a file, and expires the first.
func (f *fixture) saveGarbageAndCurrent() (garbage, current savedFile) {
	garbage, current = f.saveFile(id.Identity{1}, 1), f.saveFile(id.Identity{1}, 2)
	f.expireHistory()
	return garbage, current
}

// countCopies includes the copies of stopped peers.
func (f *fixture) countCopies(hash id.Hash) (copyCount int) {
	for _, peer := range f.Peers {
		if _, isStored := peer.Store.Stat(hash); isStored {
			copyCount++
		}
	}
	return copyCount
}

func (f *fixture) requireStored(hashes []id.Hash) {
	f.t.Helper()
	for _, hash := range hashes {
		require.GreaterOrEqual(f.t, f.countCopies(hash), replication.CopyCount)
	}
}

func (f *fixture) requireDeleted(hashes []id.Hash) {
	f.t.Helper()
	for _, hash := range hashes {
		require.Zero(f.t, f.countCopies(hash))
	}
}
