package readahead

import (
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// minUnlistedReadCount reads outside the listed ranges show that the task reads other tiles than earlier ones did.
	minUnlistedReadCount = 2
	// The walk rests while a profile has listed more than half of the task's last files, of which listedScoreLimit are counted.
	listedScoreLimit = 16
	// A profile raises the allowance of a task that has used minBackingUseCount of its files.
	minBackingUseCount = 128
)

// ListedFile is a file that a load profile expects a task to use.
type ListedFile struct {
	Name string
	// Node has been loaded.
	Node tree.Node
	// Ranges were read by earlier tasks, unless IsWhole. IsLayoutUnknown marks a file that has since been replaced.
	Ranges                   []Range
	IsWhole, IsLayoutUnknown bool
	// IsConfirmed is set if a task that has ended found this file, so that the profile also has what follows it.
	IsConfirmed bool
}

// listState is a task's use of load profiles.
type listState struct {
	// pendingFiles have data that has not been proposed, in the expected order.
	pendingFiles []pendingFile
	// partialFiles have only their listed ranges proposed.
	partialFiles      []*file
	unlistedReadCount int
	// listedScore rises with each used file that was confirmed, and falls with any other.
	listedScore    int
	listedUseCount int
	// listedWholeBytes is the size of the confirmed files that were read whole.
	listedWholeBytes int64
	isInCrowd        bool
}

type pendingFile struct {
	*file
	isWhole bool
}

// GetRoom returns the bytes of roots and ranges that a profile may load for a task now.
func (p *Predictor) GetRoom(key TaskKey) (room int64) {
	p.updateTask(key, func(t *task) { room = t.getRoom(confidenceHigh) })
	return room
}

// RecordCrowd records that many tasks load the same directory at once. They get blocks from each other, which takes longer
// than from a holder, so a task that reads whole files needs a larger window.
func (p *Predictor) RecordCrowd(key TaskKey) {
	p.updateTask(key, func(t *task) { t.isInCrowd = true })
}

// updateBacking trusts a crowd once the task reads large files whole, and a profile once it has followed that.
func (t *task) updateBacking() {
	switch t.backedBytes = 0; {
	case t.isInCrowd && t.wholeLargeFileCount >= minScatteredFileCount && !t.hasScatteredClass():
		t.backedBytes = denseDivisor * maxBackedAllowance
	case t.listedUseCount >= minBackingUseCount && t.isFollowingProfile():
		t.backedBytes = t.listedWholeBytes
	}
}

func (t *task) isFollowingProfile() bool { return 2*t.listedScore > listedScoreLimit }

// ListFiles charges a task for the roots and ranges of files, and proposes the ranges. Whole files follow as room permits.
func (p *Predictor) ListFiles(key TaskKey, files []ListedFile) {
	var proposals []proposal
	t := p.updateTask(key, func(t *task) {
		for _, listed := range files {
			if !t.isFull() {
				proposals = t.listFile(proposals, listed)
			}
		}
		if len(t.pendingFiles) > 0 || t.unlistedReadCount >= minUnlistedReadCount {
			t.planSignal.Notify()
		}
	})
	t.sendProposals(proposals)
}

func (t *task) listFile(proposals []proposal, listed ListedFile) []proposal {
	f := t.findFile(listed.Node.Identity, nil, listed.Name)
	if listed.IsConfirmed && listed.IsWhole && !f.isListed {
		t.listedWholeBytes += listed.Node.Root.Content.Size
	}
	if f.isListed = f.isListed || listed.IsConfirmed; f.readBytes > 0 {
		return proposals
	}
	f.isRequested = true
	t.setLoaded(&f.item, listed.Node, !f.isFound)
	if f.class = t.findClass(f); !f.hasDataBlocks() {
		return proposals
	}
	for _, r := range listed.Ranges {
		if r = newRange(r.Offset, min(r.getEnd(), f.getSize())); r.Length > 0 {
			proposals = t.proposeRange(proposals, f, r, 0, Range{})
		}
	}
	switch {
	case len(t.pendingFiles)+len(t.partialFiles) >= maxNodeCount:
	case listed.IsWhole || listed.IsLayoutUnknown:
		t.pendingFiles = append(t.pendingFiles, pendingFile{f, listed.IsWhole})
	case f.unread.countCovered(Range{0, f.getSize()}) < f.getSize():
		t.partialFiles = append(t.partialFiles, f)
	}
	return proposals
}

func (t *task) recordListedUse(f *file) {
	if f.isListed {
		t.listedScore, t.listedUseCount = min(t.listedScore+1, listedScoreLimit), t.listedUseCount+1
	} else {
		t.listedScore = max(t.listedScore-1, 0)
	}
}

func (t *task) recordUnlistedRead() {
	if t.unlistedReadCount++; t.unlistedReadCount >= minUnlistedReadCount && len(t.partialFiles) > 0 {
		t.planSignal.Notify()
	}
}

// planListedFiles proposes the data of pendingFiles, and that of partialFiles once their ranges have proved to vary.
func (p *plan) planListedFiles() {
	for ; len(p.pendingFiles) > 0; p.pendingFiles = p.pendingFiles[1:] {
		next := p.pendingFiles[0]
		if next.isWhole && !p.proposeStart(next.file, next.getSize(), confidenceHigh) || !next.isWhole && !p.proposeData(next.file, confidenceHigh) {
			return
		}
	}
	for ; p.unlistedReadCount >= minUnlistedReadCount && len(p.partialFiles) > 0; p.partialFiles = p.partialFiles[1:] {
		if !p.proposeData(p.partialFiles[0], confidenceMedium) {
			return
		}
	}
}
