package readahead

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// A walk and first blocks waste at most one byte for each walkAllowanceDivisor that their task reads from data blocks.
	// Reads of roots earn the tree's budget for neighboring entries instead.
	walkAllowanceDivisor = 5
	// While nearly all proposals are read, the window is as large as what the task has read, counting fileWeight more for each
	// file because the link idles during small ones. A task that stops in the middle of a subtree wastes that window, so it
	// is at most maxAccurateAllowance, and half of that for a class of which no file has been read, or outside a profile.
	accuracyDivisor      = 4
	fileWeight           = 256 << 10
	maxAccurateAllowance = 64 << 20
	// initialHitBytes are assumed, because the threads of a task pass some files before its first hits.
	initialHitBytes = 16 << 20
	// rootsAheadPerOpen is how many roots an accurate walk loads ahead for each file that the task has opened.
	rootsAheadPerOpen = 32
	maxWalkWindow     = 192 << 20
	// These bound the proposed files and the loaded roots among small files, whose rate is limited by round trips.
	maxAheadCount, maxLoadedAheadCount = 1280, 2048
	// minWalkFileCount files, or minWalkBytes, are read before a walk starts.
	minWalkFileCount = 48
	minWalkBytes     = 4 << 20
	// minDenseBytes in whole files start it although the task reads other files sparsely.
	minDenseBytes = 16 << 20
	walkStep      = 512 << 10

	// restartMissCount files in a row that the walk has not proposed move it to the last of them.
	restartMissCount = 2
	// maxSkippedCount files of a class that the task has never read whole are proposed in vain, or only begun, before the class is omitted.
	maxSkippedCount = 8
	// rootsPerOpen bounds a walk through a large tree that has nothing to propose.
	rootsPerOpen = 4
	// sharedDivisor keeps a few files outside a shot from extending the walk to the shots beside it.
	sharedDivisor   = 4
	walkLoadTimeout = 10 * time.Second
)

// walk is the account of the files that were proposed for a task. Predictor.mu guards it.
type walk struct {
	// unreadBytes were proposed and not read. skippedBytes is the part in files that the task has passed, or reads sparsely.
	unreadBytes, skippedBytes int64
	wholeBytes, sparseBytes   int64
	// hitBytes were proposed and then read. unlistedBytes were read in files that the task's profile should have listed.
	hitBytes, unlistedBytes int64
	openedCount, missCount  int
	// scores has the bytes of each class in files that were read whole, less those in files that were not.
	scores map[class]int64
	// openedCounts has the files that the task has opened below each directory.
	openedCounts map[id.Identity]int

	// listed has the files of a profile, and walked those of the cursor. Only the goroutine that isRunning uses the cursor.
	listed, walked sequence
	cursor         *cursor
	// isListed has the files of a profile, also those that are not read whole. It is nil without a profile.
	isListed map[id.Identity]bool
	// restart, if not nil, is where the cursor must begin anew.
	restart *Location
	// isBlocked is set while the cursor has no file to propose.
	isRunning, isBlocked bool
	// resumeBytes is the task's readBytes at which a full window is examined again.
	resumeBytes int64
}

// sequence is files in the order in which they are expected.
type sequence struct {
	// ahead were proposed, and the task has neither opened nor passed them. pending were not proposed.
	ahead   []*file
	pending []pendingEntry
}

// proposal is a file's part of a walk.
type proposal struct {
	proposedEnd, unreadBytes int64
	aheadIn                  *sequence
	isSkipped                bool
	// sparseBytes is its part of walk.sparseBytes: its size when it was found to be read sparsely, or zero.
	sparseBytes int64
	// isHeaderOnly is set while too little has been read to tell how the file is read.
	isWhole, isHeaderOnly bool
}

func newWalk() walk { return walk{scores: map[class]int64{}, openedCounts: map[id.Identity]int{}} }

func (w *walk) setSkipped(f *file, isSkipped bool) {
	switch {
	case isSkipped && !f.isSkipped:
		w.skippedBytes, w.scores[f.class] = w.skippedBytes+f.unreadBytes, w.scores[f.class]-1
	case !isSkipped && f.isSkipped:
		w.skippedBytes, w.scores[f.class] = w.skippedBytes-f.unreadBytes, w.scores[f.class]+1
	}
	f.isSkipped = isSkipped
}

func (w *walk) setSparse(f *file, isSparse bool) {
	if f.isWhole || isSparse == (f.sparseBytes > 0) {
		return
	}
	change := f.size
	if !isSparse {
		change = -f.sparseBytes
	}
	f.sparseBytes, w.sparseBytes, w.scores[f.class] = f.sparseBytes+change, w.sparseBytes+change, w.scores[f.class]-change
	w.setSkipped(f, isSparse)
}

// skipFiles removes the files that are ahead in s up to last, or all.
func (w *walk) skipFiles(s *sequence, last *file) {
	for len(s.ahead) > 0 && (last == nil || last.aheadIn != nil) {
		f := s.ahead[0]
		s.ahead, f.aheadIn = s.ahead[1:], nil
		w.setSkipped(f, true)
	}
}

func (w *walk) recordOpen(f *file, identity id.Identity, location Location) {
	for _, position := range location.Positions {
		w.openedCounts[position.Directory]++
	}
	w.isBlocked = false
	if w.openedCount++; w.openedCount%loadWindow == 0 {
		w.resumeBytes = 0 // maxAheadCount may be what has filled the window.
	}
	switch {
	case f.aheadIn != nil:
		w.missCount, w.restart = 0, nil
		w.skipFiles(f.aheadIn, f)
	case f.proposedEnd > 0 && w.missCount == 0: // Threads open their files in a slightly different order.
	case w.isListed[identity] && len(w.listed.pending) > 0: // The cursor would take the room of a right profile.
	default:
		if w.missCount++; w.missCount >= restartMissCount {
			w.restart, w.isBlocked = &location, false
		}
	}
	w.setSkipped(f, false)
}

func (w *walk) recordRead(f *file, read Read) {
	if read.Offset < f.proposedEnd {
		hitBytes := min(read.Length, f.unreadBytes)
		if f.unreadBytes, w.unreadBytes, w.hitBytes = f.unreadBytes-hitBytes, w.unreadBytes-hitBytes, w.hitBytes+hitBytes; f.isSkipped {
			w.skippedBytes -= hitBytes
		}
	}
	if w.isListed != nil && f.size > version.BlockSize && !w.isListed[read.File.Identity] {
		w.unlistedBytes += read.Length
	}
	if isHeaderOnly := f.size > version.BlockSize && f.readBytes < MinContiguousBytes; isHeaderOnly != f.isHeaderOnly {
		if f.isHeaderOnly = isHeaderOnly; isHeaderOnly {
			w.scores[f.class]--
		} else {
			w.scores[f.class]++
		}
	}
	isWhole := 4*f.readBytes >= 3*f.size || len(f.streams) == 1 && f.streams[0].hasDenseRun(nearWindow)
	if isWhole || len(f.streams) > 1 {
		w.setSparse(f, !isWhole)
	}
	if isWhole && !f.isWhole {
		f.isWhole, w.wholeBytes, w.scores[f.class] = true, w.wholeBytes+f.size, w.scores[f.class]+f.size
	}
}

// skipsLittle compares with the hits, since reads that were not proposed do not show that proposals have become better.
func (t *task) skipsLittle() bool {
	return accuracyDivisor*t.skippedBytes <= min(t.readBytes, t.hitBytes+initialHitBytes)
}

func (t *task) isAccurate() bool {
	return t.skipsLittle() && accuracyDivisor*(t.skippedBytes+t.sparseBytes) <= t.readBytes
}

// getSharedAllowance returns the bytes that the walk and the first blocks may waste for readBytes.
func (t *task) getSharedAllowance(readBytes int64) int64 {
	return (readBytes - t.inlineBytes) / walkAllowanceDivisor
}

// getRoom returns how many more bytes of a class may be proposed.
func (t *task) getRoom(c class, isListed bool, maxAheadBytes int64) int64 {
	readBytes, openedCount, limit := t.readBytes, int64(t.openedCount), int64(maxAccurateAllowance)
	if isListed { // A profile's window does not grow with reads that it has not foreseen.
		if readBytes -= t.unlistedBytes; t.unlistedBytes > readBytes {
			openedCount = 0
		}
	} else if t.scores[c] <= 0 || len(t.listed.pending) > 0 {
		limit /= 2
	}
	allowance := t.getSharedAllowance(readBytes) - t.unreadFirstBytes
	// Sparse reads that a profile has foreseen say nothing against its whole files.
	if t.isAccurate() || isListed && t.skipsLittle() {
		allowance = max(allowance, min(readBytes+openedCount*fileWeight, limit))
	}
	return min(allowance-t.unreadBytes, maxAheadBytes-t.unreadBytes+t.skippedBytes)
}

func (t *task) canWalk() bool {
	hasBegun := t.openedCount >= minWalkFileCount || t.readBytes >= minWalkBytes
	// A task whose files are mostly tiled says little about those that it has not opened.
	isDense := t.wholeBytes > t.sparseBytes || t.wholeBytes >= minDenseBytes
	return hasBegun && isDense && !t.isBlocked && !t.isEnded && (t.restart != nil || t.cursor != nil)
}

func (p *Predictor) resumeWalkLocked(t *task) {
	if !t.isRunning && t.readBytes >= t.resumeBytes && (len(t.listed.pending) > 0 || t.canWalk()) {
		t.isRunning = true
		go p.runWalk(t)
	}
}

// runWalk proposes files until the window is full or the subtree is exhausted.
func (p *Predictor) runWalk(t *task) {
	for {
		p.mu.Lock()
		proposals, _ := p.takeProposalsLocked(t, &t.listed, &t.listed.pending, nil)
		isRunning := t.canWalk()
		if isRunning {
			proposals, isRunning = p.advanceCursorLocked(t, proposals)
		}
		c := t.cursor
		t.isRunning, t.resumeBytes = isRunning, t.readBytes+min(walkStep, t.readBytes/16)
		p.mu.Unlock()

		p.sendProposals(proposals)
		if !isRunning {
			return
		}
		ctx, cancel := context.WithTimeout(p.lifetime, walkLoadTimeout)
		c.loadBatch(ctx, p.source)
		cancel()
	}
}

// advanceCursorLocked appends to proposals, and reports whether the cursor should load a batch.
func (p *Predictor) advanceCursorLocked(t *task, proposals []proposedRange) (_ []proposedRange, needsLoad bool) {
	if t.restart != nil {
		t.skipFiles(&t.walked, nil)
		t.cursor, t.restart, t.missCount = newCursor(*t.restart), nil, 0
	}
	c := t.cursor
	proposals, isFull := p.takeProposalsLocked(t, &t.walked, &c.pending, proposals)
	// The root of a small file has its content, so roots need room too.
	if t.isAccurate() {
		c.loadWindow = max(min(rootsAheadPerOpen*t.openedCount, maxLoadedAheadCount-len(t.walked.ahead)), loadWindow)
	} else {
		room := t.getRoom(class{}, false, p.maxAheadBytes) + t.readBytes/int64(t.openedCount)
		c.loadWindow = int(min(room/version.MaxInlineSize, loadWindow))
	}
	t.isBlocked = !isFull && len(c.pending) == 0 && !c.ascend(t.isShared) || c.loadedCount > maxPendingCount+rootsPerOpen*t.openedCount
	return proposals, !t.isBlocked && c.loadWindow >= minLoadWindow && (!isFull || c.needsLoad())
}

// isShared reports whether a good part of the files that the task has opened below directory are outside its entry child.
func (w *walk) isShared(directory, child id.Identity) bool {
	insideCount := max(w.openedCounts[child], 1)
	return sharedDivisor*(w.openedCounts[directory]-insideCount) >= insideCount
}

type proposedRange struct {
	content version.Content
	byteRange
	bytesAhead int64
}

// takeProposalsLocked takes the loaded files from the front of pending, as far as there is room.
func (p *Predictor) takeProposalsLocked(t *task, s *sequence, pending *[]pendingEntry, proposals []proposedRange) (_ []proposedRange, isFull bool) {
	for isListed := s == &t.listed; len(*pending) > 0 && (*pending)[0].isLoadedFile() && !t.isEnded; *pending = (*pending)[1:] {
		next := &(*pending)[0]
		content := next.node.Root.Content
		f, fileClass := p.files[next.Identity], getClass(next.Name, content.Size)
		if f != nil && (f.isOpened || f.task != t) || !isListed && t.scores[fileClass] < -maxSkippedCount || content.Size == 0 {
			continue
		}
		room := t.getRoom(fileClass, isListed, p.maxAheadBytes)
		if f == nil {
			if room < min(content.Size, version.BlockSize) || len(p.files) >= maxFileCount || len(s.ahead) >= maxAheadCount {
				return proposals, true
			}
			f = p.addFileLocked(t, next.Identity, content.Size)
			f.class = fileClass
		}
		if f.aheadIn == nil {
			f.aheadIn, s.ahead = s, append(s.ahead, f)
			t.setSkipped(f, false)
		}
		added := byteRange{f.proposedEnd, content.Size}
		if added.end-added.start > room {
			added.end = added.start + max(room, 0)/version.BlockSize*version.BlockSize
		}
		if byteCount := added.end - added.start; byteCount > 0 {
			proposals = append(proposals, proposedRange{content, added, max(t.unreadBytes-t.skippedBytes, walkStep)})
			f.proposedEnd, f.unreadBytes, t.unreadBytes = added.end, f.unreadBytes+byteCount, t.unreadBytes+byteCount
		}
		if f.proposedEnd < content.Size {
			return proposals, true
		}
	}
	return proposals, false
}
