package readahead

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	kiB, miB = 1 << 10, 1 << 20
	// requestLength is that of the kernel's requests for a sequential reader.
	requestLength = 128 * kiB
	pageLength    = 4 * kiB
	cacheBytes    = 10 << 30
	// loadTime is that of a Preload or of a lookup that misses: a ring read and a fetch. callTime is that of any request.
	loadTime, callTime = 6 * time.Millisecond, 200 * time.Microsecond
	// maxWastedShare is the promised bound.
	maxWastedShare = 0.4
)

type fakeNode struct {
	tree.Node
	path     string
	parent   *fakeNode
	children []version.Entry
	// isProposed and isRead have an element for each page.
	isProposed, isRead []bool
	// isLeased is set by a load or a lookup. isPreloaded is set by a load that precedes any lookup.
	isLeased, isPreloaded, isFound bool
	// isLocal is set if the peer has its data.
	isLocal bool
}

func (n *fakeNode) getSize() int64 { return n.Root.Content.Size }

func (n *fakeNode) getInlineSize() int64 {
	if n.IsDirectory() || n.getSize() > version.MaxInlineSize {
		return 0
	}
	return n.getSize()
}

func (n *fakeNode) locate() (positions []Position) {
	for ; n.parent != nil; n = n.parent {
		positions = append(positions, Position{n.parent.Identity, path.Base(n.path)})
	}
	return positions
}

// fixture is a Source with a tree in memory.
type fixture struct {
	t         *testing.T
	predictor *Predictor
	random    *rand.Rand
	caller    Caller
	byPath    map[string]*fakeNode
	byID      map[id.Identity]*fakeNode

	mu sync.Mutex
	// missedBytes were read before they were proposed. unreadBytes were proposed or loaded, and are not read yet.
	readBytes, missedBytes, unreadBytes, peakUnreadBytes int64
	// missedCount lookups and missedReadCount reads had to wait. preloadCount calls have loaded loadedCount roots.
	missedCount, missedReadCount, preloadCount, loadedCount, failurePercent int
}

// runWithFixture fails if a goroutine of the Predictor outlives its lifetime.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 2)), byPath: map[string]*fakeNode{}, byID: map[id.Identity]*fakeNode{}}
		f.predictor = New(t.Context(), f, cacheBytes, nil)
		defer time.Sleep(time.Second)
		test(t, f)
		require.NoError(t, f.checkAccounts())
	})
}

func (f *fixture) addNode(nodePath string, kind version.Kind, size int64) *fakeNode {
	identity := id.NewIdentity()
	root := &version.Root{Kind: kind, LinkCount: 2, Content: version.NewInlineContent(identity[:])}
	n := &fakeNode{Node: tree.Node{Identity: identity, Root: root}, path: nodePath}
	n.Root.Content.Size, f.byPath[nodePath], f.byID[identity] = size, n, n
	n.isProposed, n.isRead = make([]bool, (size+pageLength-1)/pageLength), make([]bool, (size+pageLength-1)/pageLength)
	if nodePath != "/" {
		if n.parent = f.byPath[path.Dir(nodePath)]; n.parent == nil {
			n.parent = f.addNode(path.Dir(nodePath), version.KindDirectory, 0)
		}
		index, _ := n.parent.findChild(path.Base(nodePath))
		n.parent.children = slices.Insert(n.parent.children, index, version.Entry{Name: path.Base(nodePath), Identity: identity, Kind: kind})
		if n.parent.Root.Content.Size++; kind == version.KindDirectory {
			n.parent.Root.LinkCount++
		}
	}
	return n
}

func (f *fixture) addFile(filePath string, size int64) *fakeNode {
	return f.addNode(filePath, version.KindFile, size)
}

func (n *fakeNode) findChild(name string) (int, bool) {
	return slices.BinarySearchFunc(n.children, name, func(e version.Entry, name string) int { return strings.Compare(e.Name, name) })
}

func (f *fixture) getNode(content version.Content) *fakeNode {
	inline, _ := content.GetInline()
	return f.byID[id.Identity(inline)]
}

func (f *fixture) addUnreadLocked(byteCount int64) {
	f.unreadBytes += byteCount
	f.peakUnreadBytes = max(f.peakUnreadBytes, f.unreadBytes)
}

func (f *fixture) Preload(_ context.Context, _ id.CommitIndex, identities []id.Identity) (nodes []tree.Node, _ error) {
	if slices.ContainsFunc(identities, func(identity id.Identity) bool { return !f.IsPreloaded(0, identity) }) {
		time.Sleep(loadTime)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.preloadCount, f.loadedCount = f.preloadCount+1, f.loadedCount+len(identities); f.loadedCount%100 < f.failurePercent {
		return nil, errors.New("injected Preload failure")
	}
	for _, identity := range identities {
		n := f.byID[identity]
		if !n.isFound && !n.isPreloaded {
			n.isPreloaded = true
			f.addUnreadLocked(n.getInlineSize())
		}
		nodes, n.isLeased = append(nodes, n.Node), true
	}
	return nodes, nil
}

func (f *fixture) IsPreloaded(_ id.CommitIndex, identity id.Identity) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byID[identity].isLeased
}

func (f *fixture) ListEntries(_ context.Context, directory version.Content, after string, limit int) ([]version.Entry, error) {
	n := f.getNode(directory)
	index, isFound := n.findChild(after)
	if isFound {
		index++
	}
	return n.children[index:min(index+limit, len(n.children))], nil
}

func (f *fixture) PrefetchRange(_ context.Context, content version.Content, offset, length, bytesAhead int64) (isLocal bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.getNode(content)
	assert.True(f.t, offset >= 0 && length > 0 && offset+length <= n.getSize() && bytesAhead >= 0, "%s: offset %d, length %d, bytesAhead %d", n.path, offset, length, bytesAhead)
	for page := offset / pageLength; page*pageLength < offset+length && !n.isLocal; page++ {
		if !n.isProposed[page] && !n.isRead[page] {
			n.isProposed[page] = true
			f.addUnreadLocked(pageLength)
		}
	}
	return n.isLocal
}

// lookUp resolves the path of n as the kernel does, which caches the entries of directories.
func (f *fixture) lookUp(caller Caller, n *fakeNode) {
	if n.parent == nil {
		return
	}
	f.mu.Lock()
	isParentFound := n.parent.isFound
	f.mu.Unlock()
	if !isParentFound {
		f.lookUp(caller, n.parent)
	}
	isCached := f.IsPreloaded(0, n.Identity)
	f.predictor.RecordLookup(caller, n.parent.Node, version.Entry{Name: path.Base(n.path), Identity: n.Identity, Kind: n.Root.Kind}, isCached, n.parent.locate)
	f.mu.Lock()
	if !n.isFound {
		if f.readBytes += n.getInlineSize(); n.isPreloaded {
			f.unreadBytes -= n.getInlineSize()
		}
	}
	if n.isFound = true; !isCached {
		f.missedCount++
	}
	f.mu.Unlock()
	if time.Sleep(callTime); !isCached {
		time.Sleep(loadTime)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.isLeased = true
}

// sendRead is one request of the kernel.
func (f *fixture) sendRead(caller Caller, n *fakeNode, offset, length int64) {
	f.mu.Lock()
	previousMissedBytes := f.missedBytes
	for page := offset / pageLength; page*pageLength < min(offset+length, n.getSize()) && n.getInlineSize() == 0; page++ {
		switch {
		case n.isRead[page]:
			continue
		case n.isProposed[page]:
			f.unreadBytes -= pageLength
		default:
			f.missedBytes += pageLength
		}
		n.isRead[page], f.readBytes = true, f.readBytes+pageLength
	}
	if f.missedBytes > previousMissedBytes {
		f.missedReadCount++
	}
	f.mu.Unlock()
	f.predictor.RecordRead(caller, n.Node, Range{offset, length}, n.locate)
	time.Sleep(callTime + time.Duration(length)*time.Second/(200*miB))
}

func (f *fixture) readRangeAs(caller Caller, n *fakeNode, offset, length int64) {
	for end := min(offset+length, n.getSize()); offset < end; offset += requestLength {
		f.sendRead(caller, n, offset, min(requestLength, end-offset))
	}
}

func (f *fixture) readRange(n *fakeNode, offset, length int64) {
	f.readRangeAs(f.caller, n, offset, length)
}

// visitFiles has threadCount threads look up the next of files each, and call visit.
func (f *fixture) visitFiles(files []*fakeNode, threadCount int, visit func(Caller, *fakeNode)) {
	queue := make(chan *fakeNode, len(files))
	for _, n := range files {
		queue <- n
	}
	close(queue)
	var threads sync.WaitGroup
	for threadID := range uint32(threadCount) {
		threads.Go(func() {
			caller := Caller{f.caller.TaskKey, threadID}
			for n := range queue {
				f.lookUp(caller, n)
				visit(caller, n)
			}
		})
	}
	threads.Wait()
	time.Sleep(10 * loadTime)
	synctest.Wait()
}

func (f *fixture) readFilesOnThreads(files []*fakeNode, threadCount int) {
	f.visitFiles(files, threadCount, func(caller Caller, n *fakeNode) { f.readRangeAs(caller, n, 0, n.getSize()) })
}

func (f *fixture) readFiles(files []*fakeNode) { f.readFilesOnThreads(files, 1) }

// listFiles stands for a profile of tasks that have read files whole.
func (f *fixture) listFiles(files []*fakeNode) {
	var listed []ListedFile
	for _, n := range files {
		nodes, _ := f.Preload(f.t.Context(), 0, []id.Identity{n.Identity})
		for _, node := range nodes {
			listed = append(listed, ListedFile{Name: path.Base(n.path), Node: node, IsWhole: true, IsConfirmed: true})
		}
	}
	f.predictor.ListFiles(f.caller.TaskKey, listed)
	time.Sleep(loadTime)
}

// requireShares checks the wasted and the missed bytes, as shares of those that were read.
func (f *fixture) requireShares(maxWasted, maxMissed float64) {
	f.t.Helper()
	synctest.Wait()
	wasted, missed := float64(f.unreadBytes)/float64(f.readBytes), float64(f.missedBytes)/float64(f.readBytes)
	f.t.Logf("read %d MiB, wasted %.3f, missed %.3f, peak unread %d MiB, %d missed lookups, %d roots in %d loads",
		f.readBytes/miB, wasted, missed, f.peakUnreadBytes/miB, f.missedCount, f.loadedCount, f.preloadCount)
	assert.LessOrEqual(f.t, wasted, maxWasted, "wasted share")
	assert.LessOrEqual(f.t, missed, maxMissed, "missed share")
}

// checkAccounts compares each task's totals with the sums over its charges. What it has forgotten or replaced is expired.
func (f *fixture) checkAccounts() error {
	f.predictor.mu.RLock()
	defer f.predictor.mu.RUnlock()
	for _, t := range f.predictor.tasks {
		if err := checkAccount(t); err != nil {
			return err
		}
	}
	return nil
}

func checkAccount(t *task) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	var charges []charge
	for _, f := range t.files {
		if unreadBytes := f.unread.countCovered(Range{0, wholeLength}); unreadBytes != f.dataCharge.byteCount || len(f.streams) > maxStreamCount {
			return fmt.Errorf("%s has %d unread bytes, a charge of %d, and %d streams", f.name, unreadBytes, f.dataCharge.byteCount, len(f.streams))
		}
		charges = append(charges, f.rootCharge, f.dataCharge, charge{byteCount: f.localBytes})
	}
	for _, d := range t.directories {
		charges = append(charges, d.rootCharge)
	}
	var aheadBytes int64
	for _, c := range charges {
		if !c.isExpired {
			aheadBytes += c.byteCount
		}
	}
	if aheadBytes != t.getAheadBytes() || t.expiredBytes < 0 || len(t.files)+len(t.directories) > maxNodeCount+pageSize {
		return fmt.Errorf("a task with %d files has %d bytes ahead and %d expired, and its charges sum to %d", len(t.files), t.getAheadBytes(), t.expiredBytes, aheadBytes)
	}
	return nil
}
