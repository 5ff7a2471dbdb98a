package readahead

import (
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// A task wastes at most minFirstBlockAllowance in first blocks, or wholeFirstBlockAllowance for a class that it reads
	// whole, until the allowance that they share with its walk is larger.
	minFirstBlockAllowance   = 1 << 20
	wholeFirstBlockAllowance = 8 << 20
	// openedFileReserve is added for a file that is being read, so that candidates cannot take its room.
	openedFileReserve = 2 << 20
	maxCandidateCount = 256
)

// firstBlocks is the account of the file starts that were proposed for a task. Predictor.mu guards it.
type firstBlocks struct {
	// candidates will probably be opened soon. They wait for room, or until the task has shown how it reads their class.
	candidates []candidate
	// headerLengths has the length of the last first read of each class, or zero if that was not at offset 0.
	headerLengths map[class]int64
	// unreadLengths has the proposed bytes of each file that the task has not read, and unreadFirstBytes their sum.
	unreadLengths    map[id.Identity]int64
	unreadFirstBytes int64
}

type candidate struct {
	tree.Node
	class class
}

func newFirstBlocks() firstBlocks {
	return firstBlocks{headerLengths: map[class]int64{}, unreadLengths: map[id.Identity]int64{}}
}

func appendCandidate(candidates []candidate, name string, node tree.Node) []candidate {
	if size := node.Root.Content.Size; size > version.MaxInlineSize && len(candidates) < maxCandidateCount {
		return append(candidates, candidate{node, getClass(name, size)})
	}
	return candidates
}

// ListNeighbors proposes the starts of files that are beside one that a task has looked up. Most files end within that block.
func (p *Predictor) ListNeighbors(taskID uint32, files []tree.Child) {
	var candidates []candidate
	for _, child := range files {
		candidates = appendCandidate(candidates, child.Name, child.Node)
	}
	if len(candidates) == 0 {
		return
	}
	p.mu.Lock()
	t := p.findTaskLocked(taskID)
	t.candidates = append(candidates, t.candidates[:min(len(t.candidates), maxCandidateCount-len(candidates))]...)
	proposals := p.takeCandidatesLocked(t, nil)
	p.mu.Unlock()
	p.sendProposals(proposals)
}

// takeCandidatesLocked appends to proposals, as far as there is room.
func (p *Predictor) takeCandidatesLocked(t *task, proposals []proposedRange) []proposedRange {
	t.candidates = slices.DeleteFunc(t.candidates, func(c candidate) (isDone bool) {
		if isDone = p.files[c.Identity] != nil; !isDone {
			proposals, isDone = t.proposeFirstBlock(c, 0, proposals)
		}
		return isDone
	})
	return proposals
}

// proposeFirstBlock appends a whole block, or the header of a large file whose class is read sparsely.
func (t *task) proposeFirstBlock(c candidate, reserveBytes int64, proposals []proposedRange) (_ []proposedRange, isDone bool) {
	size := c.Root.Content.Size
	length, allowance := min(size, version.BlockSize), int64(minFirstBlockAllowance)
	switch score := t.scores[c.class]; {
	case score > 0:
		allowance = wholeFirstBlockAllowance
	case size <= version.BlockSize:
	case score < -maxSkippedCount:
		length = min(length, t.headerLengths[c.class])
	default:
		return proposals, false
	}
	if length == 0 || t.unreadLengths[c.Identity] > 0 {
		return proposals, true
	}
	if t.unreadFirstBytes+length > max(allowance, t.getSharedAllowance(t.readBytes))+reserveBytes || len(t.unreadLengths) >= maxFileCount {
		return proposals, false
	}
	t.unreadLengths[c.Identity], t.unreadFirstBytes = length, t.unreadFirstBytes+length
	return append(proposals, proposedRange{c.Root.Content, byteRange{0, length}, 0}), true
}

// recordFirstBlockRead reports whether the read has used up the file's proposal.
func (t *task) recordFirstBlockRead(f *file, read Read) bool {
	unreadLength := t.unreadLengths[read.File.Identity]
	if unreadLength == 0 || read.Offset >= version.BlockSize {
		return false
	}
	hitLength := min(read.Length, unreadLength)
	if read.Offset == 0 && f.size <= version.BlockSize { // Its stream would have fetched all of it.
		hitLength = unreadLength
	}
	t.unreadLengths[read.File.Identity], t.unreadFirstBytes = unreadLength-hitLength, t.unreadFirstBytes-hitLength
	if hitLength == unreadLength {
		delete(t.unreadLengths, read.File.Identity)
	}
	return hitLength == unreadLength
}

// advanceFirstBlocksLocked records a read, which has changed the score of its class if isScoreChanged.
func (p *Predictor) advanceFirstBlocksLocked(f *file, read Read, isScoreChanged bool) (proposals []proposedRange) {
	t := f.task
	if f.readBytes == read.Length && f.size > version.MaxInlineSize {
		if t.headerLengths[f.class] = 0; read.Offset == 0 {
			t.headerLengths[f.class] = read.Length
		}
		// The kernel's first requests are small, and would fetch the block in slices.
		if t.scores[f.class] > 0 && f.proposedEnd == 0 && read.Length < f.size {
			proposals, _ = t.proposeFirstBlock(candidate{read.File, f.class}, openedFileReserve, nil)
		}
	}
	if t.recordFirstBlockRead(f, read) || isScoreChanged {
		return p.takeCandidatesLocked(t, proposals)
	}
	return proposals
}
