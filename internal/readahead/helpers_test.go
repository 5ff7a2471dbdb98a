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
)

type fakeNode struct {
	tree.Node
	path     string
	parent   *fakeNode
	children []version.Entry
	// isProposed and isRead have an element for each page.
	isProposed, isRead []bool
	isLoaded           bool
}

func (n *fakeNode) getSize() int64 { return n.Root.Content.Size }

// fixture is a Source with a tree in memory, and one task that reads it.
type fixture struct {
	t         *testing.T
	predictor *Predictor
	random    *rand.Rand
	taskID    uint32
	byPath    map[string]*fakeNode
	byID      map[id.Identity]*fakeNode

	mu sync.Mutex
	// missedBytes were read before they were proposed. unreadBytes were proposed and are not read yet.
	readBytes, missedBytes, unreadBytes, peakUnreadBytes int64
	loadedCount, failurePercent                          int
}

// runWithFixture fails if a goroutine of the Predictor outlives its lifetime.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 2)), byPath: map[string]*fakeNode{}, byID: map[id.Identity]*fakeNode{}}
		f.predictor = New(t.Context(), f, cacheBytes)
		test(t, f)
		require.NoError(t, f.checkAccounts())
	})
}

func (f *fixture) addNode(nodePath string, kind version.Kind, size int64) *fakeNode {
	identity := id.NewIdentity()
	n := &fakeNode{Node: tree.Node{Identity: identity, Root: &version.Root{Kind: kind, Content: version.NewInlineContent(identity[:])}}, path: nodePath}
	n.Root.Content.Size, f.byPath[nodePath], f.byID[identity] = size, n, n
	n.isProposed, n.isRead = make([]bool, (size+pageLength-1)/pageLength), make([]bool, (size+pageLength-1)/pageLength)
	if nodePath != "/" {
		if n.parent = f.byPath[path.Dir(nodePath)]; n.parent == nil {
			n.parent = f.addNode(path.Dir(nodePath), version.KindDirectory, 0)
		}
		index, _ := n.parent.findChild(path.Base(nodePath))
		n.parent.children = slices.Insert(n.parent.children, index, version.Entry{Name: path.Base(nodePath), Identity: identity, Kind: kind})
		n.parent.Root.Content.Size++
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

func (f *fixture) Preload(_ context.Context, _ id.CommitIndex, identities []id.Identity) (nodes []tree.Node, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loadedCount += len(identities); f.loadedCount%100 < f.failurePercent {
		return nil, errors.New("injected Preload failure")
	}
	for _, identity := range identities {
		nodes, f.byID[identity].isLoaded = append(nodes, f.byID[identity].Node), true
	}
	return nodes, nil
}

func (f *fixture) ListEntries(_ context.Context, directory version.Content, after string, limit int) ([]version.Entry, error) {
	n := f.getNode(directory)
	index, isFound := n.findChild(after)
	if isFound {
		index++
	}
	return n.children[index:min(index+limit, len(n.children))], nil
}

func (f *fixture) PrefetchLaterRange(_ context.Context, content version.Content, offset, length, bytesAhead int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.getNode(content)
	assert.True(f.t, offset >= 0 && length > 0 && offset+length <= n.getSize() && bytesAhead >= 0, "%s: offset %d, length %d, bytesAhead %d", n.path, offset, length, bytesAhead)
	for page := offset / pageLength; page*pageLength < offset+length; page++ {
		if !n.isProposed[page] && !n.isRead[page] {
			n.isProposed[page], f.unreadBytes = true, f.unreadBytes+pageLength
		}
	}
	f.peakUnreadBytes = max(f.peakUnreadBytes, f.unreadBytes)
	return nil
}

// sendRead is one request of the kernel. It does not wait for the walk.
func (f *fixture) sendRead(taskID uint32, n *fakeNode, offset, length int64) {
	f.mu.Lock()
	for page := offset / pageLength; page*pageLength < min(offset+length, n.getSize()); page++ {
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
	f.mu.Unlock()
	f.predictor.RecordRead(Read{n.Node, offset, length}, func() (_ uint32, location Location) {
		for child := n; child.parent != nil; child = child.parent {
			location.Positions = append(location.Positions, tree.ListingPosition{Directory: child.parent.Identity, Name: path.Base(child.path)})
		}
		return taskID, location
	})
}

func (f *fixture) readRange(n *fakeNode, offset, length int64) {
	for end := min(offset+length, n.getSize()); offset < end; offset += requestLength {
		f.sendRead(f.taskID, n, offset, min(requestLength, end-offset))
		synctest.Wait()
	}
}

func (f *fixture) readFiles(files []*fakeNode) {
	for _, n := range files {
		f.readRange(n, 0, n.getSize())
	}
}

func (f *fixture) listFiles(files []*fakeNode, isWhole bool) {
	var listed []ListedFile
	for _, n := range files {
		listed = append(listed, ListedFile{path.Base(n.path), n.Node, isWhole, !isWhole})
	}
	f.predictor.ListFiles(f.taskID, listed)
	synctest.Wait()
}

// requireShares checks the wasted and the missed bytes, as shares of those that were read.
func (f *fixture) requireShares(maxWasted, maxMissed float64) {
	f.t.Helper()
	wasted, missed := float64(f.unreadBytes)/float64(f.readBytes), float64(f.missedBytes)/float64(f.readBytes)
	f.t.Logf("read %d MiB, wasted %.3f, missed %.3f, peak unread %d MiB, %d roots", f.readBytes/miB, wasted, missed, f.peakUnreadBytes/miB, f.loadedCount)
	require.LessOrEqual(f.t, wasted, maxWasted, "wasted share")
	require.LessOrEqual(f.t, missed, maxMissed, "missed share")
}

// checkAccounts compares each task's totals with the sums over its files.
func (f *fixture) checkAccounts() error {
	p := f.predictor
	p.mu.Lock()
	defer p.mu.Unlock()
	fileCount := 0
	for _, t := range p.tasks {
		var readBytes, unreadBytes, skippedBytes, sparseBytes, streamBytes int64
		aheadCount := 0
		for _, identity := range t.files {
			file := p.files[identity]
			if file.task != t || file.unreadBytes < 0 || file.unreadBytes > file.proposedEnd || len(file.streams) > maxStreamCount {
				return errors.New("a file has the wrong task, unreadBytes outside of 0 to proposedEnd, or too many streams")
			}
			readBytes, unreadBytes = readBytes+file.readBytes, unreadBytes+file.unreadBytes
			if file.isSkipped {
				skippedBytes += file.unreadBytes
			}
			sparseBytes += file.sparseBytes
			if file.aheadIn != nil {
				aheadCount++
			}
			for _, s := range file.streams {
				streamBytes += s.unreadBytes
			}
		}
		// streamBytes retains what evicted streams have wasted.
		if t.readBytes != readBytes || t.unreadBytes != unreadBytes || t.skippedBytes != skippedBytes || t.sparseBytes != sparseBytes ||
			t.streamBytes < streamBytes || streamBytes < 0 || aheadCount != len(t.listed.ahead)+len(t.walked.ahead) {
			return fmt.Errorf("a task's totals are %v, and the sums over its files %v",
				[]any{t.readBytes, t.unreadBytes, t.skippedBytes, t.sparseBytes, t.streamBytes, len(t.listed.ahead) + len(t.walked.ahead)},
				[]any{readBytes, unreadBytes, skippedBytes, sparseBytes, streamBytes, aheadCount})
		}
		unreadFirstBytes := t.unreadFirstBytes
		for _, length := range t.unreadLengths {
			unreadFirstBytes -= length
		}
		if unreadFirstBytes != 0 || len(t.candidates) > maxCandidateCount {
			return errors.New("unreadFirstBytes is not the sum of unreadLengths, or candidates exceeds maxCandidateCount")
		}
		fileCount += len(t.files)
	}
	if fileCount != len(p.files) || fileCount > maxFileCount {
		return errors.New("the file table differs from the tasks' files, or exceeds maxFileCount")
	}
	return nil
}
