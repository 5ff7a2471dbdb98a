package quota_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

func (f *fixture) restorePath(peerIndex int, treePath string, source id.CommitIndex) error {
	current, err := f.Namespaces[peerIndex].Tree.Pin(f.t.Context())
	require.NoError(f.t, err)
	return history.New(history.Config{Namespace: f.Namespaces[peerIndex]}).Restore(f.t.Context(),
		history.Request{Credentials: superuser, Path: treePath, StepTimeout: time.Minute},
		history.RestoreOptions{Current: current.GetIndex(), Source: source, OnCommit: func(bulk.Result) error { return nil }})
}

// Each step is refused exactly if it takes a quota of the model over its limit. The reported usage, and a count, equal the model's.
func TestQuotasAgreeWithAModelOfLinksAndRestores(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 8} { // 8 exchanges a directory with another name of one of its files.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithFixture(t, 0, func(t *testing.T, f *fixture) {
				m := &usageModel{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), limits: map[string]int64{}, counts: map[string]int{}}
				m.state = usageState{nodes: map[string]int{}, contents: map[int]int{}, pastDirectories: map[int][]int{}}
				for _, directory := range []string{"/free", "/first", "/first/inner", "/second"} {
					require.NoError(t, f.makeDirectory(directory))
					m.state.nodes[directory] = m.newNumber()
				}
				for step := range 300 {
					if step%25 == 0 { // History only grows, so the limits follow it.
						for _, directory := range []string{"/first", "/first/inner", "/second"} {
							m.limits[directory] = m.getUsage(m.state, directory) + 1 + m.random.Int64N(8*maxModelFileSize)
							_, err := f.services[0].SetQuota(t.Context(), superuser, directory, m.limits[directory])
							require.NoError(t, err)
						}
					}
					m.runStep(step)
					time.Sleep(1500 * time.Millisecond)
					if step%100 == 99 {
						require.NoError(t, f.services[3].Recount(t.Context()))
					}
					for _, directory := range []string{"/free", "/first", "/first/inner", "/second"} {
						total := f.getUsage(directory).Total
						require.Equal(t, m.getUsage(m.state, directory), total.CurrentBytes+total.HistoryBytes,
							"%s after step %d", directory, step)
					}
				}
				for _, outcome := range []string{"link true", "link false", "rename true", "rename false", "restore true", "save false"} {
					require.Positive(t, m.counts[outcome], outcome)
				}
			})
		})
	}
}

const maxModelFileSize = 60_000

// usageState numbers the files, directories and contents. No directory is ever deleted.
type usageState struct {
	nodes    map[string]int // by path
	contents map[int]int    // of the files
	// pastDirectories has, for each content that no file has, where it was last.
	pastDirectories map[int][]int
}

type usageModel struct {
	*fixture
	random *rand.Rand
	state  usageState
	limits map[string]int64
	// sizes is indexed by number, and saves lists each content with a path that it has had.
	sizes  []int
	saves  []pastSave
	counts map[string]int
}

type pastSave struct {
	path    string
	index   id.CommitIndex
	content int
}

func (m *usageModel) newNumber() int {
	m.sizes = append(m.sizes, 0)
	return len(m.sizes)
}

func isWithin(inner, outer string) bool {
	return strings.HasPrefix(inner+"/", outer+"/")
}

func (m *usageModel) getUsage(state usageState, top string) (byteCount int64) {
	counted := map[int]bool{}
	for nodePath, node := range state.nodes {
		if !isWithin(nodePath, top) {
			continue
		}
		counted[state.contents[node]] = true
		for content, directories := range state.pastDirectories {
			counted[content] = counted[content] || slices.Contains(directories, node)
		}
	}
	for content, isCounted := range counted {
		if isCounted && content != 0 {
			byteCount += int64(m.sizes[content-1])
		}
	}
	return byteCount
}

func (s usageState) listDirectories(file int) (directories []int) {
	for nodePath, node := range s.nodes {
		if node == file {
			directories = append(directories, s.nodes[path.Dir(nodePath)])
		}
	}
	return directories
}

func (s usageState) removeName(treePath string) {
	if file := s.nodes[treePath]; file != 0 && len(s.listDirectories(file)) == 1 {
		s.pastDirectories[s.contents[file]] = s.listDirectories(file)
	}
	delete(s.nodes, treePath)
}

func (s usageState) setContent(treePath string, content, newFile int) {
	if file := s.nodes[treePath]; file == 0 {
		s.nodes[treePath] = newFile
	} else {
		s.pastDirectories[s.contents[file]] = s.listDirectories(file)
	}
	s.contents[s.nodes[treePath]] = content
	delete(s.pastDirectories, content)
}

func (s usageState) exchangePaths(first, second string) {
	moved := map[string]int{}
	for nodePath, node := range s.nodes {
		for _, pair := range [][2]string{{first, second}, {second, first}} {
			if isWithin(nodePath, pair[0]) {
				moved[pair[1]+nodePath[len(pair[0]):]] = node
				delete(s.nodes, nodePath)
			}
		}
	}
	maps.Copy(s.nodes, moved)
}

// drawPath returns a path whose parent exists, and that no quota is at or below.
func (m *usageModel) drawPath() (drawn string, entry namespace.Entry, node tree.Node) {
	drawn = []string{"/free", "/free", "/first", "/first/inner", "/second"}[m.random.IntN(5)]
	for range 1 + m.random.IntN(2) {
		drawn += fmt.Sprint("/", m.random.IntN(4))
		if entry, node = m.locate(drawn); !node.IsDirectory() {
			break
		}
	}
	return drawn, entry, node
}

func (m *usageModel) runStep(step int) {
	next := usageState{maps.Clone(m.state.nodes), maps.Clone(m.state.contents), maps.Clone(m.state.pastDirectories)}
	peerIndex := m.random.IntN(len(m.Peers))
	ctx, peer := m.t.Context(), m.Namespaces[peerIndex]
	first, entry, node := m.drawPath()
	second, target, targetNode := m.drawPath()
	var operation string
	var err error
	switch action := m.random.IntN(16); {
	case !node.Exists() && action < 1:
		operation, err, next.nodes[first] = "mkdir", m.makeDirectory(first), m.newNumber()
	case !node.Exists() && action < 10 && targetNode.Exists() && !targetNode.IsDirectory():
		operation, next.nodes[first] = "link", next.nodes[second]
		_, err = peer.Link(ctx, superuser, entry, targetNode.Identity)
	case node.Exists() && action < 6 && (node.Identity == targetNode.Identity || isWithin(first, second) || isWithin(second, first)):
		return
	case node.Exists() && action < 6:
		mode := namespace.RenameReplace
		if targetNode.Exists() && (action < 3 || node.IsDirectory() || targetNode.IsDirectory()) {
			mode = namespace.RenameExchange
		} else {
			next.removeName(second)
		}
		next.exchangePaths(first, second)
		operation = "rename"
		_, err = peer.Rename(ctx, superuser, entry, target, mode)
	case node.IsDirectory():
		return
	case node.Exists() && action < 11:
		next.removeName(first)
		operation = "unlink"
		_, err = peer.Unlink(ctx, superuser, entry)
	case action < 14 && len(m.saves) > 0 && (node.Exists() || action > 10):
		saved := m.saves[len(m.saves)-1-m.random.IntN(min(len(m.saves), 20))]
		first = saved.path
		if entry, node = m.locate(first); next.pastDirectories[saved.content] == nil || entry.Directory.IsZero() ||
			node.Exists() && node.Root.LinkCount > 1 {
			return
		}
		next.setContent(first, saved.content, m.newNumber())
		operation, err = "restore", m.restorePath(peerIndex, first, saved.index)
	default:
		// All sizes end in the same block, and a file never shrinks, so that a save shares nothing with the previous version.
		size, content := 20_000+m.random.IntN(maxModelFileSize-20_000), m.newNumber()
		if node.Exists() {
			size = max(size, int(node.Root.Content.Size))
		}
		m.sizes[content-1] = size
		next.setContent(first, content, m.newNumber())
		if operation, err = "save", m.writeFile(peerIndex, "ana", first, 0, size); err == nil {
			_, node = m.locate(first)
			m.saves = append(m.saves, pastSave{first, node.Pointer.Index, content})
		}
	}
	m.checkOutcome(fmt.Sprintf("step %d, %s %s %s", step, operation, first, second), next, err)
	m.counts[fmt.Sprint(operation, " ", err == nil)]++
}

func (m *usageModel) checkOutcome(description string, next usageState, err error) {
	exceedsLimit := false
	for directory, limitBytes := range m.limits {
		exceedsLimit = exceedsLimit || m.getUsage(next, directory) > limitBytes
	}
	if !errors.Is(err, errkind.QuotaExceeded) {
		require.NoError(m.t, err, description)
		m.state = next
	}
	require.Equal(m.t, exceedsLimit, err != nil, "%s: %v", description, err)
}
