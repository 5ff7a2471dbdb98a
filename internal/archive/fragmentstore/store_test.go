package fragmentstore_test

import (
	"encoding/binary"
	"flag"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
)

const bucketBits = 3

var scaleFragmentCount = flag.Int("scale-fragments", 200_000, "fragments in TestMemoryPerFragment; a studio's peer has 16 million")

// fixture is a store with a model of its content.
type fixture struct {
	*fragmentstore.Store
	t      *testing.T
	disk   *vfs.MemFS
	key    encryption.DiskKey
	random *rand.Rand
	model  map[fragment.Header]bool

	failSyncs, failReads atomic.Bool // of segments
	// onOperation, if set, runs before each disk operation.
	onOperation atomic.Pointer[func()]
}

func runWithFixture(t *testing.T, seed uint64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 0)), model: map[fragment.Header]bool{}}
		f.open()
		defer func() { require.NoError(t, f.Close()) }()
		test(t, f)
	})
}

func (f *fixture) open() {
	var err error
	f.Store, err = fragmentstore.Open(fragmentstore.Config{FS: errorfs.Wrap(f.disk, errorfs.InjectorFunc(f.injectError)), Directory: "archive", BucketBits: bucketBits, Capacity: 2 << 20,
		DiskKey: &f.key})
	require.NoError(f.t, err)
}

func (f *fixture) crashAndOpen(unsyncedPercent int) {
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: f.random})
	require.NoError(f.t, f.Close())
	f.open()
}

func newFragment(random *rand.Rand, shardSize int) fragment.Fragment {
	hash := id.HashBlock(binary.AppendUvarint(nil, random.Uint64()))
	shard := slices.Repeat(hash[:1], shardSize)
	return fragment.New(fragment.Header{Hash: hash, BlockSize: uint32(3 * shardSize), Epoch: 2, Width: 6, DataCount: 3, Index: uint8(random.IntN(2))}, shard)
}

func (f *fixture) addFragments(count int) {
	for range count {
		added := newFragment(f.random, 1+f.random.IntN(200))
		set := f.GetSet(added.Header)
		_, err := f.Add([]fragmentstore.Addition{{Set: set, ExpectedDigest: f.GetDigests(set.Bucket)[set], Fragments: []fragment.Fragment{added}}})
		require.NoError(f.t, err)
		f.model[added.Header] = true
	}
}

func (f *fixture) removeFragments(percent int) {
	headers := slices.DeleteFunc(f.listHeaders(), func(fragment.Header) bool { return f.random.IntN(100) >= percent })
	_, err := f.Remove(headers)
	require.NoError(f.t, err)
	for _, h := range headers {
		delete(f.model, h)
	}
}

// listHeaders also checks that the digests match the listings, and that each listed fragment is readable.
func (f *fixture) listHeaders() (all []fragment.Header) {
	for _, set := range f.ListSets() {
		headers, listedDigest, err := f.List(set)
		require.NoError(f.t, err)
		var digest uint64
		for _, h := range headers {
			digest += fragment.GetDigestTerm(h.Hash, h.Epoch)
			fragments, err := f.Get(h.Hash)
			require.NoError(f.t, err)
			require.Len(f.t, fragments, 1)
			require.Equal(f.t, h, fragments[0].Header)
		}
		require.Equal(f.t, digest, f.GetDigests(set.Bucket)[set])
		require.Equal(f.t, digest, listedDigest)
		all = append(all, headers...)
	}
	return sortHeaders(all)
}

func sortHeaders(headers []fragment.Header) []fragment.Header {
	slices.SortFunc(headers, func(a, b fragment.Header) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
	return headers
}

func (f *fixture) requireModel() {
	require.Equal(f.t, sortHeaders(slices.Collect(maps.Keys(f.model))), f.listHeaders())
}

// adoptContent makes the model follow a change whose exact result is not specified.
func (f *fixture) adoptContent() {
	clear(f.model)
	for _, h := range f.listHeaders() {
		f.model[h] = true
	}
}

func (f *fixture) listSegments() []string { return archivetest.ListSegments(f.t, f.disk) }

// flipByte counts a negative offset from the end.
func (f *fixture) flipByte(path string, offset int) {
	archivetest.DamageFile(f.t, f.disk, path, func(data []byte) { data[(offset+len(data))%len(data)] ^= 1 })
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		runWithFixture(t, seed, func(t *testing.T, f *fixture) {
			for range 25 {
				switch f.random.IntN(7) {
				case 0, 1, 2:
					f.addFragments(f.random.IntN(150))
				case 3:
					f.removeFragments(f.random.IntN(100))
					time.Sleep(time.Duration(f.random.IntN(3000)) * time.Millisecond)
				case 4:
					require.NoError(t, f.Close())
					f.open()
					f.adoptAfterRestart()
				case 5: // a power loss after the background sync loses no fragment, but may restore removed ones
					time.Sleep(10 * time.Second)
					f.crashAndOpen(f.random.IntN(100))
					f.adoptAfterRestart()
				case 6:
					f.addFragments(50)
					f.crashAndOpen(f.random.IntN(100))
					f.adoptContent()
				}
				f.requireModel()
			}
		})
	}
}

func (f *fixture) adoptAfterRestart() {
	expected := slices.Collect(maps.Keys(f.model))
	f.adoptContent()
	for _, h := range expected {
		require.True(f.t, f.model[h], "fragment %v was lost", h)
	}
}

func TestAdditionWithAnotherDigestIsIgnored(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		added := newFragment(f.random, 10)
		addition := fragmentstore.Addition{Set: f.GetSet(added.Header), Fragments: []fragment.Fragment{added}}
		for range 2 {
			digests, err := f.Add([]fragmentstore.Addition{addition})
			require.NoError(t, err)
			require.Equal(t, []uint64{fragment.GetDigestTerm(added.Hash, added.Epoch)}, digests)
		}
	})
}

func TestCompactionReleasesSpaceAndRemovalsSurviveRestart(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(2000)
		fullBytes := f.GetDiskBytes()
		f.removeFragments(10)
		require.NoError(t, f.Close())
		f.open()
		f.requireModel()
		f.removeFragments(80)
		time.Sleep(time.Minute)
		f.requireModel()
		require.Less(t, f.GetDiskBytes(), fullBytes/4)
		f.removeFragments(100)
		time.Sleep(time.Minute)
		require.Zero(t, f.GetDiskBytes())
		require.Empty(t, f.listSegments())
	})
}

func TestRestartsLeaveFewSegments(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		for range 50 {
			f.addFragments(1)
			time.Sleep(time.Minute)
			f.crashAndOpen(0)
		}
		f.requireModel()
		require.Less(t, len(f.listSegments()), 20)
	})
}

func TestScrubDropsCorruptFragment(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(500)
		f.flipByte(f.listSegments()[0], 1000)
		time.Sleep(11 * time.Minute)
		require.EqualValues(t, 1, f.GetLossCount())
		require.Len(t, f.listHeaders(), 499)
	})
}

func TestCorruptReadStartsTheScrub(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(1)
		first := f.listHeaders()[0]
		f.addFragments(499)
		f.flipByte(f.listSegments()[0], 0)
		f.flipByte(f.listSegments()[1], 1000)
		fragments, err := f.Get(first.Hash)
		require.NoError(t, err)
		require.Empty(t, fragments)
		time.Sleep(time.Second)
		require.EqualValues(t, 2, f.GetLossCount())
	})
}

func TestDamagedIndexCostsAtMostItsSegment(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(1000)
		require.NoError(t, f.Close())
		f.flipByte(f.listSegments()[0], -100)
		f.open()
		f.requireModel()

		f.flipByte(f.listSegments()[1], -100)
		_, corruptCount, err := f.Verify(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, corruptCount)
		time.Sleep(time.Minute)
		require.InDelta(t, 800, len(f.listHeaders()), 50)
		require.Positive(t, f.GetLossCount())
	})
}

func TestEvictReleasesTheRequestedBytes(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(2000)
		fullBytes := f.GetDiskBytes()
		require.NoError(t, f.Evict(fullBytes/2))
		require.InDelta(t, 0.4, float64(f.GetDiskBytes())/float64(fullBytes), 0.1)
		require.InDelta(t, 800, len(f.listHeaders()), 200)
	})
}

func TestMemoryPerFragment(t *testing.T) {
	config := fragmentstore.Config{FS: vfs.Default, Directory: t.TempDir(), BucketBits: 9, Capacity: 1 << 40}
	store, err := fragmentstore.Open(config)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	var hashes []id.Hash
	for range *scaleFragmentCount / 10_000 {
		bySet := map[fragmentstore.Set][]fragment.Fragment{}
		for range 10_000 {
			added := newFragment(random, 1)
			added.Index = 0
			bySet[store.GetSet(added.Header)] = append(bySet[store.GetSet(added.Header)], fragment.New(added.Header, []byte{0}))
		}
		var additions []fragmentstore.Addition
		for set, fragments := range bySet {
			additions = append(additions, fragmentstore.Addition{Set: set, ExpectedDigest: store.GetDigests(set.Bucket)[set], Fragments: fragments})
		}
		_, err := store.Add(additions)
		require.NoError(t, err)
		hashes = append(hashes, additions[0].Fragments[0].Hash)
	}
	require.NoError(t, store.Close())

	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before, startTime := getHeapBytes(), time.Now()
	store, err = fragmentstore.Open(config)
	require.NoError(t, err)
	defer store.Close()
	openDuration, heapBytes, startTime := time.Since(startTime), getHeapBytes()-before, time.Now()
	for _, hash := range hashes {
		fragments, err := store.Get(hash)
		require.NoError(t, err)
		require.Len(t, fragments, 1)
	}
	t.Logf("%d fragments: heap %d bytes, open %s, lookup %s", *scaleFragmentCount, heapBytes, openDuration, time.Since(startTime)/time.Duration(len(hashes)))
	require.Less(t, heapBytes, int64(*scaleFragmentCount))
}

func FuzzOpen(f *testing.F) {
	disk := vfs.NewMem()
	store, err := fragmentstore.Open(fragmentstore.Config{FS: disk, Directory: "archive", BucketBits: bucketBits})
	require.NoError(f, err)
	added := newFragment(rand.New(rand.NewPCG(1, 0)), 10)
	_, err = store.Add([]fragmentstore.Addition{{Set: store.GetSet(added.Header), Fragments: []fragment.Fragment{added}}})
	require.NoError(f, err)
	require.NoError(f, store.Close())
	segment, err := atomicfile.ReadFile(disk, "archive/0000000001.fragments")
	require.NoError(f, err)
	f.Add(segment, []byte{1, 2, 3, 4, 5})
	f.Fuzz(func(t *testing.T, segment, deletions []byte) {
		opened := &fixture{t: t, disk: vfs.NewMem()}
		require.NoError(t, atomicfile.CreateDirectory(opened.disk, "archive"))
		require.NoError(t, atomicfile.WriteUnsynced(opened.disk, "archive/0000000001.fragments", slices.Clone(segment)))
		require.NoError(t, atomicfile.WriteUnsynced(opened.disk, "archive/0000000001.deleted", slices.Clone(deletions)))
		opened.open()
		defer opened.Close()
		_, _, err := opened.Verify(t.Context())
		require.NoError(t, err)
	})
}
