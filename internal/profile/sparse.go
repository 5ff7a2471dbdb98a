package profile

import (
	"slices"

	"github.com/pumalo/pumalo/internal/tree"
)

// The frames of a shot may use the same textures but other tiles. Once a task has shown that, the smaller ones of those
// files are loaded whole, which takes less time than a round trip for each tile.
const (
	varyingReadCount = 2
	maxWholeFileSize = 1 << 20
)

// sparseState is what a prefetcher knows of the files of which its profile lists only parts.
type sparseState struct {
	files                []*sparseFile
	unpredictedReadCount int
	// wholeCount is the number of files that have been considered for a whole load, and wholeBytes the size of those loaded.
	wholeCount int
	wholeBytes int64
	isEnded    bool
}

type sparseFile struct {
	prefetcher *prefetcher
	node       tree.Node
	ranges     []Range
}

func (p *prefetcher) addSparseFile(node tree.Node, ranges []Range) {
	p.Recorder.mu.Lock()
	defer p.Recorder.mu.Unlock()
	if !p.sparse.isEnded {
		added := &sparseFile{p, node, ranges}
		p.sparse.files, p.sparseFiles[node.Identity] = append(p.sparse.files, added), added
		p.loadWholeFilesLocked()
	}
}

func (p *prefetcher) removeSparseFilesLocked() {
	for _, file := range p.sparse.files {
		if p.sparseFiles[file.node.Identity] == file {
			delete(p.sparseFiles, file.node.Identity)
		}
	}
	p.sparse.isEnded = true
}

func (f *sparseFile) recordReadLocked(offset int64) {
	if !slices.ContainsFunc(f.ranges, func(r Range) bool { return offset >= r.Offset && offset < r.Offset+r.Length }) {
		f.prefetcher.sparse.unpredictedReadCount++
		f.prefetcher.loadWholeFilesLocked()
	}
}

// loadWholeFilesLocked does nothing while the profile's ranges hold. Each unpredicted read allows maxWholeFileSize bytes.
func (p *prefetcher) loadWholeFilesLocked() {
	state := &p.sparse
	if state.unpredictedReadCount < varyingReadCount {
		return
	}
	var files []tree.Node
	for ; state.wholeCount < len(state.files) && state.wholeBytes < int64(state.unpredictedReadCount)*maxWholeFileSize; state.wholeCount++ {
		if node := state.files[state.wholeCount].node; node.Root.Content.Size <= maxWholeFileSize {
			files, state.wholeBytes = append(files, node), state.wholeBytes+node.Root.Content.Size
		}
	}
	if len(files) == 0 {
		return
	}
	go func() {
		for _, node := range files {
			_ = p.service.Tree.Versions.PrefetchRange(p.service.lifetime, node.Root.Content, 0, node.Root.Content.Size)
			p.service.prefetchedBytes.Add(float64(node.Root.Content.Size))
		}
	}()
}
