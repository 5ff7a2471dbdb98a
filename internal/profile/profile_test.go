package profile_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	peerCount     = 12
	roundTrip     = 2 * time.Millisecond
	shotFileCount = 120
	fileSize      = 300 << 10
	readOffset    = 280 << 10
	readLength    = 8 << 10
	// unaidedTime is less than a load takes without a profile: a root and a range for each file, mostly from other peers.
	unaidedTime = shotFileCount * roundTrip
	reportDelay = 3 * time.Second
	sampleCount = 7
)

var superuser = &namespace.Credentials{User: "root"}

type fixture struct {
	*namespacetest.Cluster
	offset     int64 // of the reads
	t          *testing.T
	recorders  []*profile.Recorder
	predictors []*readahead.Predictor
	// repeatedReadCount further reads of each range count only in the profiles.
	repeatedReadCount int

	mu         sync.Mutex
	contents   map[string][]byte
	identities map[string]id.Identity
	// prefetched has the accesses that each peer has loaded from profiles.
	prefetched [peerCount][]profile.Access
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	runOnNewCluster(t, test)
}

// requireMedianBelow calls measure on sampleCount clusters, since a load's time depends on the random placement of its
// blocks, and on the order in which goroutines run.
func requireMedianBelow(t *testing.T, limit time.Duration, measure func(*testing.T, *fixture) time.Duration) {
	t.Parallel()
	var samples []time.Duration
	for range sampleCount {
		runOnNewCluster(t, func(t *testing.T, f *fixture) { samples = append(samples, measure(t, f)) })
	}
	slices.Sort(samples)
	require.Less(t, samples[sampleCount/2], limit, "samples: %v", samples)
}

func runOnNewCluster(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: namespacetest.Start(t, namespacetest.Options{PeerCount: peerCount}), t: t, offset: readOffset, contents: map[string][]byte{}}
		f.identities = map[string]id.Identity{}
		for index, peer := range f.Peers {
			service := profile.New(profile.Config{Transport: peer.Endpoint, Overlay: peer.Overlay, Tree: f.Namespaces[index].Tree})
			t.Cleanup(func() { _ = service.Close() })
			f.predictors = append(f.predictors, readahead.New(t.Context(), readahead.NewSource(f.Namespaces[index].Tree), 0, nil))
			f.recorders = append(f.recorders, service.NewRecorder(profile.RecorderConfig{Predictor: f.predictors[index], OnPrefetch: func(accesses []profile.Access) {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.prefetched[index] = append(f.prefetched[index], accesses...)
			}}))
		}
		f.Network.SetConditions(simnet.Conditions{MinimumDelay: roundTrip / 2, MaximumDelay: roundTrip / 2})
		test(t, f)
	})
}

// createFiles creates directory with subdirectories of ten files each, and returns their paths.
func (f *fixture) createFiles(directory string, fileCount int) (paths []string) {
	ctx, peer, random := f.t.Context(), f.Namespaces[0], rand.NewChaCha8([32]byte{byte(len(f.contents)), byte(len(f.contents) >> 8)})
	create := func(parent id.Identity, name string, node namespace.NewNode) id.Identity {
		created, err := peer.Create(ctx, superuser, namespace.Entry{Directory: parent, Name: name}, node)
		require.NoError(f.t, err)
		return created.Identity
	}
	newDirectory := namespace.NewNode{Kind: version.KindDirectory, Mode: 0o755}
	top, layer := create(id.RootIdentity, directory, newDirectory), id.Identity{}
	for index := range fileCount {
		if index%10 == 0 {
			layer = create(top, fmt.Sprint(index/10), newDirectory)
		}
		data := make([]byte, readLength)
		_, _ = random.Read(data)
		upload := peer.Tree.NewUpload()
		editor := peer.Tree.Versions.NewFileEditor(version.Content{}, upload)
		require.NoError(f.t, editor.WriteAt(ctx, data, readOffset))
		require.NoError(f.t, editor.Truncate(ctx, fileSize))
		content, err := editor.Flush(ctx)
		require.NoError(f.t, err)
		identity := create(layer, fmt.Sprint(index), namespace.NewNode{Kind: version.KindFile, Mode: 0o644, Content: content, Upload: upload})
		editor.Close()
		upload.Close()
		path := fmt.Sprintf("/%s/%d/%d", directory, index/10, index)
		paths, f.contents[path], f.identities[path] = append(paths, path), data, identity
	}
	return paths
}

// load reads paths as a mount would, with thinkTime before each, checks every byte, and returns the time that it waited.
func (f *fixture) load(peerIndex int, paths []string, thinkTime time.Duration) time.Duration {
	ctx, peerTree, recorder, startTime := f.t.Context(), f.Namespaces[peerIndex].Tree, f.recorders[peerIndex], time.Now()
	for _, path := range paths {
		time.Sleep(thinkTime)
		node, walked := tree.Node{Identity: id.RootIdentity}, ""
		for name := range strings.SplitSeq(path[1:], "/") {
			parent := node.Identity
			assert.NoError(f.t, peerTree.Read(ctx, func(snapshot *tree.Snapshot) error {
				directory, err := snapshot.Load(ctx, parent)
				if err == nil {
					node, err = snapshot.Lookup(ctx, directory, name)
				}
				return err
			}))
			walked += "/" + name
			recorder.RecordLookup(1, 0, walked, node)
		}
		if !assert.True(f.t, node.Exists(), path) {
			break
		}
		for range 1 + f.repeatedReadCount {
			recorder.RecordRead(node.Identity, f.offset, readLength)
		}
		// Without a location the predictor starts no walk, so only profiles load other files.
		f.predictors[peerIndex].RecordRead(readahead.Caller{}, node, readahead.Range{Offset: f.offset, Length: readLength}, func() []readahead.Position { return nil })
		parts, err := peerTree.Versions.ReadSlices(ctx, node.Root.Content, f.offset, readLength)
		assert.NoError(f.t, err)
		expected := f.contents[path]
		if f.offset != readOffset {
			expected = make([]byte, readLength)
		}
		assert.True(f.t, bytes.Equal(expected, bytes.Join(parts, nil)), "content of %s", path)
	}
	return time.Since(startTime) - time.Duration(len(paths))*thinkTime
}

// runTask is load, followed by the task's report.
func (f *fixture) runTask(peerIndex int, paths []string) time.Duration {
	defer time.Sleep(reportDelay)
	return f.load(peerIndex, paths, 0)
}

func (f *fixture) listPrefetchedFiles(peerIndex int) (paths []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, access := range f.prefetched[peerIndex] {
		if !access.IsDirectory {
			paths = append(paths, access.Path)
		}
	}
	return paths
}

// requirePrefetchedFiles requires that the peer has prefetched each of paths once, and nothing else. It may skip the first
// two, which a task can read before its profile has arrived.
func (f *fixture) requirePrefetchedFiles(peerIndex int, paths []string) {
	f.t.Helper()
	const leadingCount = 2
	prefetched := slices.DeleteFunc(f.listPrefetchedFiles(peerIndex), func(path string) bool { return slices.Contains(paths[:leadingCount], path) })
	require.ElementsMatch(f.t, paths[leadingCount:], prefetched)
}

func TestSecondTaskLoadsInAFewRoundTrips(t *testing.T) {
	requireMedianBelow(t, 20*roundTrip, func(t *testing.T, f *fixture) time.Duration {
		paths := append(f.createFiles("shot", shotFileCount), f.createFiles("library", 20)...)
		require.Greater(t, f.runTask(1, paths), unaidedTime)
		waitTime := f.runTask(2, paths)
		f.requirePrefetchedFiles(2, paths)
		return waitTime
	})
}

func TestNamesInADirectoryThatATaskWritesAreNotListed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", shotFileCount)
		f.load(1, paths, 0)
		f.recorders[1].RecordLookup(1, 0, "/shot/unpublished", tree.Node{})
		f.recorders[1].RecordLookup(1, 0, "/shot/output/frame", tree.Node{})
		f.recorders[1].RecordWrite(1, "/shot/output/frame.tmp")
		time.Sleep(reportDelay)
		f.load(2, paths[:10], roundTrip)
		require.Contains(t, f.listPrefetchedFiles(2), "/shot/unpublished")
		require.NotContains(t, f.listPrefetchedFiles(2), "/shot/output/frame")
	})
}

func TestTaskThatReadsNothingLeavesNoProfile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", shotFileCount)
		for _, path := range paths {
			f.recorders[1].RecordLookup(1, 0, path, tree.Node{Identity: id.NewIdentity(), Root: &version.Root{Kind: version.KindFile}})
		}
		time.Sleep(reportDelay)
		f.load(2, paths[:10], 10*roundTrip)
		require.Empty(t, f.listPrefetchedFiles(2))
	})
}

func TestScansChangeNoProfileAndCreateNone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths, otherPaths := f.createFiles("shot", shotFileCount), f.createFiles("other", shotFileCount)
		f.runTask(1, paths)
		f.offset = 0
		for range 4 {
			f.runTask(1, slices.Concat(otherPaths, paths[:shotFileCount/2]))
		}
		f.offset = readOffset
		f.load(2, paths[:10], 10*roundTrip)
		require.Contains(t, f.listPrefetchedFiles(2), paths[shotFileCount-1])
		f.load(3, otherPaths[:10], 10*roundTrip)
		require.Empty(t, f.listPrefetchedFiles(3))
	})
}

func TestProfileFollowsAReplacedDirectory(t *testing.T) {
	requireMedianBelow(t, 25*roundTrip, func(t *testing.T, f *fixture) time.Duration {
		f.runTask(1, f.createFiles("shot", shotFileCount))
		_, err := f.Namespaces[0].Rename(t.Context(), superuser, namespace.Entry{Directory: id.RootIdentity, Name: "shot"}, namespace.Entry{Directory: id.RootIdentity, Name: "old"}, namespace.RenameReplace)
		require.NoError(t, err)
		f.contents["/unused"] = nil // changes the seed of the content
		return f.runTask(2, f.createFiles("shot", shotFileCount))
	})
}

func TestSlowerTaskFollowsARunningOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", 2*shotFileCount)
		var tasks sync.WaitGroup
		var leaderWait, followerWait time.Duration
		tasks.Go(func() { leaderWait = f.load(1, paths, 0) })
		tasks.Go(func() { followerWait = f.load(2, paths, 8*time.Millisecond) })
		tasks.Wait()
		require.Less(t, followerWait, leaderWait/3)
	})
}

func TestNamesThatDifferBetweenTasksAreDropped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", 2*shotFileCount)
		common, frames := paths[:shotFileCount], paths[shotFileCount:]
		for frame := range 6 {
			f.runTask(1+frame, slices.Concat(common, frames[20*frame:20*frame+20]))
		}
		require.Subset(t, f.listPrefetchedFiles(2), frames[:20], "the second task has only the first one's profile")
		f.requirePrefetchedFiles(6, common)
	})
}

func TestWrongProfileCostsABoundedAmountAndIsReplaced(t *testing.T) {
	requireMedianBelow(t, 20*roundTrip, func(t *testing.T, f *fixture) time.Duration {
		paths := f.createFiles("shot", 700+shotFileCount)
		wrong, right := paths[:700], paths[700:]
		f.runTask(1, wrong)
		f.runTask(2, right)
		require.Less(t, len(f.listPrefetchedFiles(2)), 520)
		f.runTask(3, right)
		waitTime := f.runTask(4, right)
		f.requirePrefetchedFiles(4, right)
		return waitTime
	})
}

func TestProfileSurvivesAnyOnePeer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", shotFileCount)
		f.runTask(1, paths)
		// Each reader is cut off from its next hop toward the first copy.
		for reader := 2; reader < peerCount; reader++ {
			next, _ := f.Peers[reader].Overlay.GetNextHop(profile.GetKey("/shot", 0))
			f.Network.SetReachable(f.Peers[reader].Name, next.Name, next.Name == f.Peers[reader].Name)
			f.runTask(reader, paths)
			require.Greater(t, len(f.listPrefetchedFiles(reader)), shotFileCount/2, "reader %d", reader)
		}
	})
}

func TestProcessThatGoesOnToUseOccasionalNamesReportsItsLoad(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		paths := f.createFiles("shot", shotFileCount)
		f.load(1, paths, 0)
		for index := range 4 {
			time.Sleep(time.Second)
			f.recorders[1].RecordLookup(1, 0, fmt.Sprint("/occasional", index), tree.Node{})
		}
		require.True(t, f.recorders[1].IsEstablished("/shot"))
	})
}

func TestLoadsOfOneProcessGetSeparateProfiles(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		var shots [][]string
		for index := range 6 {
			shots = append(shots, f.createFiles(fmt.Sprint("shot", index), shotFileCount/2))
		}
		for _, paths := range shots {
			f.load(1, paths, 0)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(reportDelay)
		for index, paths := range shots {
			f.runTask(2+index, paths)
			f.requirePrefetchedFiles(2+index, paths)
		}
	})
}

func TestOccasionalFilesBeforeALoadLeaveItItsProfile(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		paths, occasional := f.createFiles("shot", shotFileCount), f.createFiles("saves", 200)
		f.runTask(1, paths)
		for index := range 20 { // Each is in another directory.
			f.load(2, occasional[10*index:][:1], time.Second)
		}
		f.runTask(2, paths)
		f.requirePrefetchedFiles(2, paths)
	})
}

func TestSlowTaskLearnsHowMuchAFasterOneHasRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const startAllowance = 24 << 20
		paths := f.createFiles("shot", 4*shotFileCount)
		f.repeatedReadCount = 47 // 180 MiB in all
		var tasks sync.WaitGroup
		tasks.Go(func() { f.load(1, paths, 0) })
		f.load(2, paths, 20*time.Millisecond)
		tasks.Wait()
		require.Greater(t, f.predictors[2].GetRoom(readahead.TaskKey{}), int64(startAllowance))
	})
}

// recordingSource records the end of each range that a predictor proposes.
type recordingSource struct {
	readahead.Source
	endOffsets chan int64
}

func (s recordingSource) PrefetchRange(_ context.Context, _ version.Content, offset, length, _ int64) (isLocal bool) {
	s.endOffsets <- offset + length
	return false
}

func TestWholeFileIsProposedAfterEarlierFilesWhoseRootsArriveLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const firstBatchFileCount = 32
		paths, peerTree := f.createFiles("shot", firstBatchFileCount+1), f.Namespaces[1].Tree
		var accesses []profile.Access
		for _, path := range paths {
			accesses = append(accesses, profile.Access{Path: path, Identity: f.identities[path], Ranges: []profile.Range{{Length: readLength}}})
		}
		last := &accesses[firstBatchFileCount]
		last.IsWhole, last.Ranges = true, nil
		_, err := peerTree.Preload(t.Context(), 0, []id.Identity{last.Identity})
		require.NoError(t, err)

		source := recordingSource{readahead.NewSource(peerTree), make(chan int64, len(paths))}
		f.recorders[1].Predictor = readahead.New(t.Context(), source, 0, nil)
		f.recorders[1].Prefetch(accesses)
		for range firstBatchFileCount {
			require.EqualValues(t, readLength, <-source.endOffsets)
		}
		require.EqualValues(t, fileSize, <-source.endOffsets)
	})
}
