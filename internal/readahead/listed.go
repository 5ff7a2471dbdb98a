package readahead

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/tree"
)

// LoadGap without a new name or a read suggests that a process has ended one load, and that the next may be of other files.
const LoadGap = 250 * time.Millisecond

const (
	// minUnlistedReadCount reads outside the listed ranges show that the task reads other tiles than earlier ones did.
	minUnlistedReadCount = 2
	// The walk rests while a profile has listed more than half of the task's last files, of which listedScoreLimit are counted.
	listedScoreLimit = 16
	// A profile raises the allowance of a task that has used minBackingUseCount of its files.
	minBackingUseCount = 128
	// Tasks often read other tiles than their profile's. It gets initialTileWindow of those, and more as the task reads them.
	// It gets only varyingTileWindow if the profile says that they differ, or has seen just one task.
	initialTileWindow, varyingTileWindow = 3 << 20, 1 << 20
)

// ListedFile is a file that a load profile expects a task to use.
type ListedFile struct {
	Name string
	// Node has been loaded.
	Node tree.Node
	// Ranges were read by earlier tasks, unless IsWhole. IsLayoutUnknown marks a file that has since been replaced.
	Ranges                   []Range
	IsWhole, IsLayoutUnknown bool
	// VaryingBytes were read by the last task in tiles that no earlier one is known to have read.
	VaryingBytes int64
	// IsConfirmed is set if a task that has ended found this file, so that the profile also has what follows it.
	IsConfirmed bool
}

// listState is a task's use of load profiles.
type listState struct {
	// pendingFiles have data that has not been proposed, in the expected order.
	pendingFiles []pendingFile
	// pendingTiles are the listed ranges that do not begin a file, of which proposedTileBytes have left it and usedTileBytes were read.
	pendingTiles                     []pendingTiles
	proposedTileBytes, usedTileBytes int64
	// partialFiles have only their listed ranges proposed.
	partialFiles      []*file
	unlistedReadCount int
	// listedScore rises with each used file that was confirmed, and falls with any other.
	listedScore    int
	listedUseCount int
	// listedUseTime is that of the last use of such a file, or of a later read that followed within LoadGap.
	listedUseTime time.Time
	// expectedBytes is what the profile's tasks have read.
	expectedBytes int64
	// finishedLoadBytes is what a task has read that began beside this one, and used the same names.
	finishedLoadBytes int64
	isInCrowd         bool

	tileState
}

type pendingTiles struct {
	*file
	ranges        []Range
	initialWindow int64
}

type pendingFile struct {
	*file
	isWhole bool
	// precedingTiledCount is the listedTiledCount at its listing.
	precedingTiledCount int
}

// GetRoom returns the bytes of roots and ranges that a profile may load for a task now.
func (p *Predictor) GetRoom(key TaskKey) (room int64) {
	p.updateTask(key, func(t *task) { room = t.getRoom(confidenceHigh) })
	return room
}

// RecordProfile records that a task begins to follow a profile whose earlier tasks have read about expectedBytes.
func (p *Predictor) RecordProfile(key TaskKey, expectedBytes int64) {
	p.updateTask(key, func(t *task) {
		t.settleEarlierLoads()
		// What an earlier load has skipped must not take the room of this one.
		hasEnded := time.Since(t.listedUseTime) >= LoadGap && t.listedUseCount > 0
		t.pendingFiles = slices.DeleteFunc(t.pendingFiles, func(pending pendingFile) bool { return hasEnded || pending.class.isOpened })
		for _, c := range t.classes {
			c.classUse = classUse{}
		}
		t.expectedBytes = max(t.expectedBytes, expectedBytes)
	})
}

// RecordFinishedLoad records that a task which has used the same names as this one has ended, and has read readBytes.
func (p *Predictor) RecordFinishedLoad(key TaskKey, readBytes int64) {
	p.updateTask(key, func(t *task) {
		t.finishedLoadBytes, t.resumeBytes = readBytes, 0
		t.planSignal.Notify()
	})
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
		t.backedBytes = t.expectedBytes
	default:
		t.backedBytes = t.finishedLoadBytes
	}
}

func (t *task) isFollowingProfile() bool { return 2*t.listedScore > listedScoreLimit }

// ListFiles charges a task for the roots and ranges of files, and proposes the ranges. Whole files follow as room permits.
func (p *Predictor) ListFiles(key TaskKey, files []ListedFile) {
	var proposals []proposal
	t := p.updateTask(key, func(t *task) {
		t.tickUseCount += minActiveUseCount // A load is running, however slowly.
		for _, listed := range files {
			if !t.isFull() {
				proposals = t.listFile(proposals, listed)
			}
		}
		if proposals = t.proposeTiles(proposals); len(t.pendingFiles)+len(t.pendingTiles) > 0 || t.unlistedReadCount >= minUnlistedReadCount {
			t.planSignal.Notify()
		}
	})
	t.sendProposals(proposals)
}

func (t *task) listFile(proposals []proposal, listed ListedFile) []proposal {
	f := t.findFile(listed.Node.Identity, nil, listed.Name)
	if f.isListed = f.isListed || listed.IsConfirmed; f.readBytes > 0 {
		return proposals
	}
	f.isRequested = true
	t.setLoaded(&f.item, listed.Node, !f.isFound)
	if f.class = t.findClass(f); !f.hasDataBlocks() {
		return proposals
	}
	tiles, tileBytes := pendingTiles{file: f, initialWindow: initialTileWindow}, int64(0)
	for _, r := range listed.Ranges {
		if r = newRange(r.Offset, min(r.getEnd(), f.getSize())); r.Length > 0 && r.Offset == 0 {
			proposals = t.proposeRange(proposals, f, r, 0, Range{})
		} else if r.Length > 0 {
			tiles.ranges, tileBytes = append(tiles.ranges, r), tileBytes+r.Length
		}
	}
	if 2*listed.VaryingBytes > tileBytes {
		tiles.initialWindow = varyingTileWindow
	}
	if tileBytes > 0 && len(t.pendingTiles) < maxNodeCount {
		t.pendingTiles = append(t.pendingTiles, tiles)
	}
	switch {
	case len(t.pendingFiles)+len(t.partialFiles) >= maxNodeCount:
	case listed.IsWhole || listed.IsLayoutUnknown:
		t.pendingFiles = append(t.pendingFiles, pendingFile{f, listed.IsWhole, t.listedTiledCount})
	case f.unread.countCovered(Range{0, f.getSize()}) < f.getSize():
		if t.partialFiles = append(t.partialFiles, f); listed.VaryingBytes > 0 {
			t.recordVaryingTiles(f, min(listed.VaryingBytes, f.getSize()))
		}
	}
	return proposals
}

// proposeTiles appends the next of pendingTiles, as far as the earlier ones have been read.
func (t *task) proposeTiles(proposals []proposal) []proposal {
	for ; len(t.pendingTiles) > 0 && t.getRoom(confidenceHigh) > 0; t.pendingTiles = t.pendingTiles[1:] {
		next := t.pendingTiles[0]
		if 2*t.proposedTileBytes >= 2*next.initialWindow+3*t.usedTileBytes {
			break
		}
		if next.readBytes == 0 && !next.isProposedWhole {
			next.hasListedTiles = true
			for _, r := range next.ranges {
				proposals, t.proposedTileBytes = t.proposeRange(proposals, next.file, r, 0, Range{}), t.proposedTileBytes+r.Length
			}
		}
	}
	return proposals
}

func (t *task) recordListedUse(f *file) {
	switch now := time.Now(); {
	case f.isListed:
		t.listedScore, t.listedUseCount, t.listedUseTime = min(t.listedScore+1, listedScoreLimit), t.listedUseCount+1, now
	case now.Sub(t.listedUseTime) >= LoadGap:
		t.listedScore = 0
	default:
		t.listedScore = max(t.listedScore-1, 0)
	}
}

// extendListedUse keeps the reads of a large file from counting as a gap.
func (t *task) extendListedUse() {
	if now := time.Now(); now.Sub(t.listedUseTime) < LoadGap {
		t.listedUseTime = now
	}
}

func (t *task) recordUnlistedRead() {
	if t.unlistedReadCount++; t.unlistedReadCount >= minUnlistedReadCount && len(t.partialFiles) > 0 && t.resumeBytes == 0 {
		t.planSignal.Notify()
	}
}

// planPartialFiles proposes listed tiles, and examines the partialFiles whose ranges have proved to vary.
func (p *plan) planPartialFiles() {
	p.proposals = p.proposeTiles(p.proposals)
	p.isIncomplete = len(p.pendingTiles) > 0
	isVarying := p.unlistedReadCount >= minUnlistedReadCount
	if !isVarying && p.listedTiledCount == 0 {
		return
	}
	p.partialFiles = slices.DeleteFunc(p.partialFiles, func(f *file) bool { return f.readBytes > 0 })
	for _, f := range p.partialFiles[:min(len(p.partialFiles), maxVisitCount)] {
		if p.visitCount++; isVarying && !p.isOutOfRoom {
			p.proposeData(f, confidenceMedium)
		} else if isVarying || f.listedTileBytes > 0 {
			p.addTiledFile(f)
		}
	}
}

// planPendingFiles proposes the data of the pendingFiles that at most maxTiledCount unopened tiled files precede.
func (p *plan) planPendingFiles(maxTiledCount int) {
	for ; len(p.pendingFiles) > 0; p.pendingFiles = p.pendingFiles[1:] {
		next := p.pendingFiles[0]
		if next.precedingTiledCount-p.openedTiledCount > maxTiledCount ||
			next.isWhole && !p.proposeWholeFile(next.file) || !next.isWhole && !p.proposeData(next.file, confidenceHigh) {
			return
		}
	}
}

// proposeWholeFile reports false if a part of the listed f is left. Once the task reads files of its class, a wrong one would delay those.
func (p *plan) proposeWholeFile(f *file) bool {
	length := f.getSize()
	if f.readBytes == 0 && f.class.isOpened {
		length = p.limitToClassWindow(f, length)
	}
	return p.proposeStart(f, length, confidenceHigh) && length == f.getSize()
}
