package readahead

import (
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/version"
)

// The walk predicts that a task uses the files near those that it has used. Each pass visits them in name order, from the
// task's position outward: the rest of its directory, and then each directory above whose other entries the task uses too.
// Files with a suffix that the task has used recently come first, because programs read one kind of file after another.
const (
	// maxVisitCount bounds the entries that one sweep examines.
	maxVisitCount, maxNearVisitCount = 8192, visitsPerLock - 1
	// The planner rests for minRestTime and restFactor times as long as its pass took, so that it takes a small part of a core.
	minRestTime = 200 * time.Microsecond
	maxRestTime = 20 * time.Millisecond
	restFactor  = 8
	// The task's calls wait for its lock during at most visitsPerLock visits.
	visitsPerLock = 64

	// A suffix is recent until recentUseCount files with others have been used.
	recentUseCount = 64
	// A task gets files of other suffixes from the directories of its files, and from a subtree in which it has used minUsesForAnySuffix.
	minUsesForAnySuffix = 16
	// sharedDivisor keeps a few files outside a shot from extending the walk to the shots beside it.
	sharedDivisor = 4
	// A task that has entered half of the subdirectories of one directory, or manyChildCount, is expected to use all.
	manyChildCount = 8
	// unloadedDirectoryWeight is the number of files that a directory is assumed to have until it is listed.
	unloadedDirectoryWeight = 8
	// A pass that was out of room is repeated once a resumeDivisor-th of the allowance has been refunded.
	resumeDivisor = 32
	// A task that skips parts of its files gets minClassWindow of a class's unopened files, and more as it reads those.
	minClassWindow = 4 << 20
)

type walkState struct {
	// position is the directory in which the task has last used a new entry.
	position *directory
	// hasMissed is set once the task has waited for something, before which it needs no walk.
	hasMissed, hasNewMiss bool
	// isSearching is set once a directory isSearched.
	isSearching bool
	// resumeBytes, if not zero, is the value of refundedBytes at which the last pass is worth repeating.
	resumeBytes int64
	// missPosition, if not nil, is a directory in which the task has waited, and which no pass has completed since.
	missPosition *directory
	// maxWastedTileBytes is the waste of the smallest file of tiles for which the last pass had no room.
	maxWastedTileBytes int64
	// recentHosts have recently changed directories whose files the task uses.
	recentHosts map[string]bool
}

func newWalkState() walkState {
	return walkState{recentHosts: map[string]bool{}, maxWastedTileBytes: wholeLength}
}

// restartWalk forgets which directories the task has used, so that its next load does not look like a part of the last.
func (t *task) restartWalk() {
	for _, d := range t.directories {
		d.directoryUse = directoryUse{}
	}
	t.walkState, t.listState, t.wholeBytes, t.wholeLargeFileCount = newWalkState(), listState{}, 0, 0
}

// moveWalk records that the task has reached an entry. isMiss reports that it waits for that.
func (t *task) moveWalk(reached *item, isMiss bool) {
	if reached.parent == nil {
		return
	}
	isNewDirectory := t.position != reached.parent
	t.position, t.hasMissed, t.hasNewMiss = reached.parent, t.hasMissed || isMiss, t.hasNewMiss || isMiss
	if isMiss {
		t.missPosition = reached.parent
	}
	for ; reached.parent != nil; reached = &reached.parent.item {
		reached.parent.lastName = reached.name
	}
	if isMiss || isNewDirectory && (t.resumeBytes == 0 || t.position.findSeries() != nil) {
		t.requestPlan()
	}
}

func (t *task) requestPlan() {
	if t.hasMissed {
		t.planSignal.Notify()
	}
}

func (t *task) resumeIfRefunded() {
	if t.resumeBytes > 0 && t.refundedBytes+t.earnedBytes >= t.resumeBytes {
		t.resumeBytes = 0
		t.planSignal.Notify()
	}
}

// updatePattern plans again if new evidence has changed what is predicted for the files of c.
func (t *task) updatePattern(c *class) {
	previous := c.cached
	c.isChanged = true
	if current := c.getPattern(); current.isKnown != previous.isKnown || current.prefixLength != previous.prefixLength || current.readBytes > 2*previous.readBytes {
		t.requestPlan()
	}
}

func (t *task) isRecentSuffix(suffix string) bool {
	lastUse, isUsed := t.suffixUses[suffix]
	return isUsed && t.usedFileCount-lastUse < recentUseCount
}

// plan is one pass of the planner.
type plan struct {
	*task
	loads      []*item
	listings   []*directory
	tiledFiles []*file
	proposals  []proposal
	// tileRefundBytes have been proposed of unopened tiled files, and will probably be read.
	tileRefundBytes int64

	// isOutOfRoom ends the pass. isIncomplete is set if it has left out anything for lack of room.
	isOutOfRoom, isIncomplete bool
	isScattered               bool
	// lacksRoots is set if it has left out a root.
	lacksRoots bool
	// awaitsRoom is set until enough has been refunded for a large batch of roots.
	awaitsRoom bool
	// isSecondSweep selects the files whose suffixes are not recent.
	isSecondSweep             bool
	visitCount, maxVisitCount int
	// otherSuffixCount counts the files that the second sweep has selected. isNextKind is set during planNextKinds.
	otherSuffixCount int
	isNextKind       bool
	// loadingCount of the visited files are not loaded yet.
	loadingCount int
	// usedCount and unusedCount count the files with recent suffixes that the first sweep has visited.
	usedCount, unusedCount int
	level                  confidence
	// top is the directory whose subtree is being visited.
	top *directory
	// isLikely is set if the task will probably use the files of the subdirectories of top that it has not entered.
	isLikely bool
}

// runPlanner makes one pass, and returns the time for which the planner should rest.
func (t *task) runPlanner() time.Duration {
	startTime := time.Now()
	t.mu.Lock()
	t.applyPendingUpdates()
	p := &plan{task: t, awaitsRoom: t.resumeBytes > 0 && !t.hasNewMiss, isScattered: t.hasScatteredClass(), maxVisitCount: maxVisitCount}
	t.hasNewMiss, t.planCount = false, t.planCount+1
	t.updateBacking()
	p.planPartialFiles()
	p.planPendingFiles(maxPrecedingTiledCount)
	if t.position != nil && t.mayWalk() {
		p.planWalk()
	} else {
		p.planMissPosition()
	}
	p.planSeries()
	if p.planTiledFiles() {
		p.isIncomplete = true
	} else if p.isBacked() { // Otherwise more tiled files qualify once it is, and need the room.
		p.planPendingFiles(p.listedTiledCount)
	}
	if !p.isIncomplete {
		t.resumeBytes = 0
	} else if !p.awaitsRoom {
		step := min(t.getAllowance(), t.budget.maxAheadBytes) / resumeDivisor
		if p.lacksRoots && t.usesReserve() {
			step = min(step, minReserve/2)
		}
		t.resumeBytes = t.refundedBytes + t.earnedBytes + step
	}
	p.startLoads()
	t.mu.Unlock()
	t.sendProposals(p.proposals)
	return minRestTime + min(restFactor*time.Since(startTime), maxRestTime)
}

// planNearMiss makes a short pass over the files of the directory in which the task has waited last.
func (t *task) planNearMiss() {
	t.mu.Lock()
	t.applyPendingUpdates()
	p := &plan{task: t}
	p.planMissPosition()
	p.planSeries()
	p.startLoads()
	t.mu.Unlock()
	t.sendProposals(p.proposals)
}

// planMissPosition also serves a task that a profile leads, since a miss shows that the profile lacks the directory, or is late.
func (p *plan) planMissPosition() {
	d := p.missPosition
	if d == nil || p.isOnlyWriting() {
		return
	}
	near := p.newNearPlan()
	near.top = d
	near.visitDirectory(d, nil, false)
	near.isSecondSweep, near.level, near.visitCount = true, confidenceMedium, 0
	if near.visitDirectory(d, nil, false); p.missPosition == d && !d.isLoading && !d.isListing && near.loadingCount == 0 {
		p.missPosition = nil
	}
	p.addPlan(near)
}

// newNearPlan returns a short pass, which never yields the task's lock.
func (t *task) newNearPlan() *plan {
	return &plan{task: t, isScattered: t.hasScatteredClass(), maxVisitCount: maxNearVisitCount, level: confidenceHigh}
}

func (p *plan) addPlan(near *plan) {
	p.loads, p.listings, p.proposals = append(p.loads, near.loads...), append(p.listings, near.listings...), append(p.proposals, near.proposals...)
	p.tiledFiles, p.tileRefundBytes = append(p.tiledFiles, near.tiledFiles...), p.tileRefundBytes+near.tileRefundBytes
}

func (t *task) isOnlyWriting() bool { return t.hasWritten && t.usedFileCount == 0 && !t.isSearching }

// mayWalk is false for a task that only writes, and for one that a profile leads.
func (t *task) mayWalk() bool {
	return !t.isOnlyWriting() && !t.isFollowingProfile()
}

func (p *plan) planWalk() {
	p.isOutOfRoom, p.visitCount = false, 0
	start := p.position
	top := p.sweepOutward(start, nil)
	if !p.isOutOfRoom && p.usedFileCount > 0 {
		p.isSecondSweep, p.visitCount = true, 0
		p.sweepOutward(start, top)
		p.planNextKinds(top)
	}
	p.top, p.isNextKind = nil, false // What follows in this pass may not use the walk's reserve.
}

// sweepOutward visits start, and then those above it up to top. If top is nil, it returns the last that qualifies.
func (p *plan) sweepOutward(start, top *directory) *directory {
	last, sharedCount := start, 0
	p.level, p.top = confidenceHigh, last
	if p.isSecondSweep {
		p.level = confidenceMedium
	}
	isShared := last.isListedByTask || last.largestChildUseCount > 0 && last.isSharedWith(last.largestChildUseCount)
	if p.visitDirectory(last, nil, isShared); isShared {
		sharedCount++
	}
	for child := last; child != top && child.parent != nil && !p.isOutOfRoom; child = child.parent {
		d := child.parent
		if !d.isListedByTask && !p.isExpected(d) && !d.isSharedWith(child.useCount) {
			if p.requestRoot(&d.item) && d.node.Root.Content.Size == 1 || d.hasManyUsedSiblings() {
				continue
			}
			break
		}
		// The walk leaves a subtree only once the task has used half of it, or has followed an earlier pass out of it.
		if top == nil && sharedCount > 0 && p.unusedCount > p.usedCount && !child.wasPredicted && !d.isListedByTask {
			break
		}
		if p.level, p.top = confidenceMedium, d; (sharedCount > 0 || p.isSecondSweep) && !child.wasPredicted && !p.isDense() {
			p.level = confidenceLow
		}
		p.visitDirectory(d, child, true)
		last, sharedCount = d, sharedCount+1
	}
	return last
}

// hasManyUsedSiblings reports that d is one of many of which the task uses a part, such as one version of each asset.
func (d *directory) hasManyUsedSiblings() bool {
	return d.parent != nil && d.parent.enteredChildCount > sharedDivisor
}

func (d *directory) findEntry(name string) int {
	index, _ := slices.BinarySearchFunc(d.entries, name, func(entry version.Entry, name string) int { return strings.Compare(entry.Name, name) })
	return index
}

// isUsedThroughout reports a task that goes through the subdirectories of d in order, or has entered many of them. One that
// picks a few assets from a library does neither.
func (d *directory) isUsedThroughout() bool {
	if d.isListedByTask || d.usedFileCount < minActiveUseCount {
		return d.isListedByTask
	}
	step := d.findEntry(d.enteredNames[1]) - d.findEntry(d.enteredNames[0])
	return d.enteredChildCount > 1 && max(step, -step) == 1 || 2*d.enteredChildCount >= min(int(d.node.Root.LinkCount)-2, 2*manyChildCount)
}

// isSharedWith reports whether a good part of the task's uses below d are outside a subdirectory with insideCount.
func (d *directory) isSharedWith(insideCount int) bool {
	outsideCount := d.useCount - 1 - insideCount
	return outsideCount > 0 && sharedDivisor*outsideCount >= insideCount
}

// visitDirectory visits the files of d, and then its subdirectories except skipped, each from the task's position on.
func (p *plan) visitDirectory(d, skipped *directory, isRecursive bool) {
	if !p.requestRoot(&d.item) || !d.node.IsDirectory() {
		p.unusedCount += unloadedDirectoryWeight
		return
	}
	mayLoadFiles, mayLoadDirectories := p.selectEntries(d)
	if !mayLoadFiles && (!mayLoadDirectories || d.node.Root.LinkCount == 2) {
		return
	}
	if !p.requestListing(d) {
		p.unusedCount += unloadedDirectoryWeight
		return
	}
	if d == p.top {
		p.isLikely = d.isUsedThroughout() || p.isDense() || p.isExpected(d)
	}
	if mayLoadFiles && p.usedFileCount > 0 && (d == p.top || p.isLikely || !d.enterTime.IsZero()) {
		p.visitEntries(d, func(entry version.Entry) {
			if entry.Kind != version.KindDirectory {
				p.visitFile(d, entry)
			}
		})
	}
	if isRecursive && d.node.Root.LinkCount != 2 {
		p.visitEntries(d, func(entry version.Entry) {
			if entry.Kind == version.KindDirectory && (skipped == nil || entry.Identity != skipped.identity) {
				if child := p.findDirectory(entry.Identity, d, entry.Name); child.parent == d {
					p.visitDirectory(child, nil, true)
				}
			}
		})
	}
}

// visitEntries calls visit for the entries from the task's position on, and then for the earlier ones of a directory that is listed whole.
func (p *plan) visitEntries(d *directory, visit func(version.Entry)) {
	entries, start, count := d.entries, d.findEntry(d.lastName), len(d.entries)
	if !d.isWhole {
		count -= start
	}
	for index := 0; index < count && !p.isOutOfRoom; index++ {
		if p.visitCount++; p.visitCount > p.maxVisitCount || p.visitCount%visitsPerLock == 0 && !p.yieldLock() || p.isFull() {
			p.isOutOfRoom, p.isIncomplete = true, true
		} else {
			visit(entries[(start+index)%len(entries)])
		}
	}
}

// yieldLock lets the task's calls run. It reports false if they have made it forget the nodes that the pass refers to.
func (p *plan) yieldLock() bool {
	forgetCount := p.forgetCount
	p.mu.Unlock()
	runtime.Gosched()
	p.mu.Lock()
	if p.forgetCount != forgetCount {
		p.tiledFiles = nil
	}
	return p.forgetCount == forgetCount
}

func (p *plan) visitFile(d *directory, entry version.Entry) {
	f, suffix := p.files[entry.Identity], getSuffix(entry.Name)
	if p.isRecentSuffix(suffix) == p.isSecondSweep || p.isSecondSweep && p.top.usedFileCount < minUsesForAnySuffix && d.usedFileCount == 0 {
		return
	}
	if p.isSecondSweep {
		p.otherSuffixCount++
	}
	if f != nil && f.isFound {
		p.usedCount++
	} else {
		p.unusedCount++
	}
	if f == nil || f.parent == nil {
		f = p.findFile(entry.Identity, d, entry.Name)
	}
	switch {
	case f.isFound && !f.node.Exists() && !f.isRequested: // The task is loading it, or needs only its attributes.
	case p.requestRoot(&f.item):
		p.proposeData(f, p.level)
	case f.isLoading:
		p.loadingCount++
	}
}

// proposeData proposes what the task will read of a loaded file if it opens it. It reports false if room is lacking.
func (p *plan) proposeData(f *file, level confidence) bool {
	if f.readBytes > 0 || !f.hasDataBlocks() {
		return true
	}
	if f.class == nil {
		f.class = p.findClass(f)
	}
	p.addTiledFile(f)
	length := p.predictLength(f)
	if p.isNextKind && !f.class.getPattern().isKnown && f.getSize() <= maxNextKindFileSize {
		length = f.getSize()
	}
	return p.proposeStart(f, p.limitToClassWindow(f, length), level)
}

// limitToClassWindow returns how much of the first length bytes of the unopened f may be proposed.
func (p *plan) limitToClassWindow(f *file, length int64) int64 {
	if length <= minSequentialBytes || !p.isScattered {
		return length
	}
	return min(length, f.proposedLength+roundDownToBlock(minClassWindow+f.class.openedBytes-f.class.unopenedBytes))
}

// proposeStart proposes the first length bytes of a file that the task has not opened. It reports false if room is lacking.
func (p *plan) proposeStart(f *file, length int64, level confidence) bool {
	if f.readBytes > 0 || f.proposedLength >= length {
		return true
	}
	end := min(ExtendToBlock(Range{0, length}).Length, f.getSize())
	room := p.getRoom(level)
	if p.top != nil && end <= minContiguousBytes { // The walk has found a small file or a header.
		r := p.selectReserve(f.parent, end)
		p.markReserved(&f.dataCharge, r)
		room = max(room, p.getReserveRoom(r))
	}
	if end-f.proposedLength > room {
		end, p.isOutOfRoom, p.isIncomplete = roundDownToBlock(f.proposedLength+room), true, true
	}
	if end > f.proposedLength {
		p.proposals = p.proposeRange(p.proposals, f, newRange(f.proposedLength, end), p.getAheadBytes(), Range{})
		f.isProposedWhole = end == f.getSize()
		f.proposedLength, f.class.unopenedBytes = end, f.class.unopenedBytes+end-f.proposedLength
	}
	return f.proposedLength >= length
}
