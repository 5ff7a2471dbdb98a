package readahead

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	tickInterval = time.Second
	// A task ends after maxIdleTickCount ticks without a call.
	maxIdleTickCount = 5
	// A process that outlives its loads begins a new walk after maxQuietTickCount ticks in each of which it used fewer than
	// minActiveUseCount files and read less than minActiveBytes.
	maxQuietTickCount = 3
	minActiveUseCount = 8
	minActiveBytes    = 4 << 20
	// maxNodeCount bounds the files and directories of one task, which then forgets all of them.
	maxNodeCount        = 1 << 15
	maxListedEntryCount = 8 * maxNodeCount
	maxThreadCount      = 1024
	maxSuffixCount      = 256

	// A task is dense once it has read minDenseBytes in whole files, unless it reads parts of minScatteredFileCount large files of a class.
	minDenseBytes         = 32 << 20
	minScatteredFileCount = 4
)

// task is what one process group has used, and what has been predicted for it. mu guards it and all that it refers to.
type task struct {
	*Predictor
	key TaskKey
	// planSignal requests a pass of the planner.
	planSignal goroutine.Signal
	pending    pendingUpdates

	mu sync.Mutex
	budget
	idleTickCount, quietTickCount int
	planCount, forgetCount        int
	listedEntryCount              int
	// tickUseCount and tickReadBytes count since the last tick.
	tickUseCount  int
	tickReadBytes int64
	files         map[id.Identity]*file
	directories   map[id.Identity]*directory
	threads       map[uint32]*thread
	classes       map[classKey]*class
	// suffixUses has, for each suffix, the value of usedFileCount at its last use.
	suffixUses                   map[string]int
	usedFileCount, readFileCount int
	hasWritten                   bool
	// wholeBytes is the size of the files that it has read whole.
	wholeBytes          int64
	wholeLargeFileCount int

	walkState
	listState
	refreshState
}

type thread struct {
	// foundFile is the last that it has looked up. That counts as a use once it reads the file or looks up another.
	foundFile *file
	stream    *stream
}

// item is the state of a file's or directory's root.
type item struct {
	identity id.Identity
	name     string
	parent   *directory // nil for the top, or if it is unknown
	// node may be outdated, and does not exist before it is loaded.
	node tree.Node
	// isRequested is set once a load has been started.
	isRequested, isLoading bool
	// isFound is set once the task has looked it up or read it.
	isFound bool
	// isRefreshed is set from a refresh until the task finds it again.
	isRefreshed bool
	// useNumber is its position in usedItems, from 1, or zero.
	useNumber  int
	rootCharge charge
}

type file struct {
	item
	suffix string
	// class is nil before the file is loaded.
	class            *class
	isUsed, isListed bool
	// wasMissed is set if a lookup has waited since the task wrote or opened it. A stat often precedes the lookup of an open.
	wasMissed bool
	// isWritten is set if the task has written the file and not opened it for reading since, or if it has just been overwritten.
	isWritten bool
	readBytes int64
	// streams has the most recently used first. head is the one that began at offset 0.
	streams []*stream
	head    *stream
	// unread has the bytes that are charged to dataCharge.
	unread     rangeSet
	dataCharge charge
	// localBytes is its part of budget.localBytes.
	localBytes     int64
	hasLocalRanges bool
	// proposedLength is the part of its start that the planner has proposed.
	proposedLength                  int64
	isProposedWhole, hasListedTiles bool
	// listedTileBytes is what the tasks of a profile read of it, if their tiles differ.
	listedTileBytes int64
	// lastPlan is the planCount of the last pass that has examined it in addTiledFile.
	lastPlan int
}

func (f *file) getSize() int64 { return f.node.Root.Content.Size }

func (f *file) hasDataBlocks() bool {
	return f.node.Exists() && f.node.Root.Kind == version.KindFile && f.getSize() > version.MaxInlineSize
}

type directory struct {
	item
	listing
	directoryUse
}

// directoryUse is the evidence for the walk.
type directoryUse struct {
	// enterTime is when the task first used it or something below it, or zero.
	enterTime time.Time
	// lastName is the entry that the task has used last.
	lastName string
	// useCount counts the used files and entered directories at or below it, and usedFileCount only the files.
	useCount, usedFileCount int
	// burstCount files at or below it were used in quick succession, until burstTime.
	burstCount int
	burstTime  time.Time
	// largestChildUseCount is the highest useCount of the enteredChildCount subdirectories that the task has entered.
	largestChildUseCount, enteredChildCount int
	// missedChildCount of those were missed in quick succession, until missedChildTime, in its missedChildVersion.
	missedChildCount   int
	missedChildTime    time.Time
	missedChildVersion id.Version
	// enteredNames are the last two of those.
	enteredNames [2]string
	// isListedByTask is set once the task has listed it, and wasPredicted if it was loaded before the task entered it.
	isListedByTask, wasPredicted bool
	// hasNextKind is set if it probably has another kind of the task's files.
	hasNextKind bool
}

func newTask(p *Predictor, key TaskKey) *task {
	t := &task{Predictor: p, key: key, planSignal: goroutine.NewSignal(), budget: budget{maxAheadBytes: p.maxAheadBytes}}
	t.forgetNodes()
	return t
}

// forgetNodes keeps only the account, in which what is still unused counts as wasted.
func (t *task) forgetNodes() {
	for _, f := range t.files {
		t.expireCharge(&f.rootCharge)
		t.expireCharge(&f.dataCharge)
		t.passLocalRanges(f)
	}
	for _, d := range t.directories {
		t.expireCharge(&d.rootCharge)
	}
	t.forgetCount, t.listedEntryCount = t.forgetCount+1, 0
	t.files, t.directories, t.threads = map[id.Identity]*file{}, map[id.Identity]*directory{}, map[uint32]*thread{}
	t.classes, t.suffixUses, t.walkState = map[classKey]*class{}, map[string]int{}, newWalkState()
	t.refreshState = refreshState{}
}

func (t *task) isFull() bool {
	return len(t.files)+len(t.directories) >= maxNodeCount || t.listedEntryCount >= maxListedEntryCount
}

func (t *task) findThread(threadID uint32) *thread {
	if t.threads[threadID] == nil {
		if len(t.threads) >= maxThreadCount {
			clear(t.threads)
		}
		t.threads[threadID] = new(thread)
	}
	return t.threads[threadID]
}

// findFile returns the record of a file, and adds it if it is new. A nil parent leaves the known one.
func (t *task) findFile(identity id.Identity, parent *directory, name string) *file {
	f := t.files[identity]
	if f == nil {
		f = &file{item: item{identity: identity}, suffix: getSuffix(name)}
		t.files[identity] = f
	}
	if parent != nil {
		if f.name != name {
			f.suffix = getSuffix(name)
		}
		f.parent, f.name = parent, name
	}
	return f
}

// findDirectory keeps the first parent of a directory, so that moves cannot make a cycle.
func (t *task) findDirectory(identity id.Identity, parent *directory, name string) *directory {
	d := t.directories[identity]
	if d == nil {
		d = &directory{item: item{identity: identity, parent: parent, name: name}}
		t.directories[identity] = d
	}
	return d
}

// moveTo follows a rename, unless the records of other renames would make that a cycle.
func (d *directory) moveTo(parent *directory, name string) {
	for ancestor := parent; ancestor != d; ancestor = ancestor.parent {
		if ancestor == nil {
			d.parent, d.name, d.directoryUse = parent, name, directoryUse{}
			return
		}
	}
}

// findParent returns the directory of the first of positions and the name in it, or nil if there is none.
func (t *task) findParent(positions []Position) (parent *directory, name string) {
	if len(positions) == 0 {
		return nil, ""
	}
	if parent = t.directories[positions[0].Directory]; parent == nil {
		grandparent, parentName := t.findParent(positions[1:])
		parent = t.findDirectory(positions[0].Directory, grandparent, parentName)
	}
	return parent, positions[0].Name
}

// enterDirectory records that the task works in the directory whose current version is node.
func (t *task) enterDirectory(node tree.Node, locate Locator) *directory {
	if t.isFull() {
		t.forgetNodes()
	}
	d := t.directories[node.Identity]
	if d == nil {
		parent, name := t.findParent(locate())
		d = t.findDirectory(node.Identity, parent, name)
	}
	d.setNode(node)
	t.markEntered(d)
	return d
}

func (t *task) markEntered(d *directory) {
	if d == nil || !d.enterTime.IsZero() {
		return
	}
	t.markEntered(d.parent)
	d.enterTime, d.wasPredicted = time.Now(), d.isRequested && !d.isFound
	if t.markFound(&d.item); d.parent != nil {
		d.parent.enteredChildCount++
		d.parent.enteredNames = [2]string{d.parent.enteredNames[1], d.name}
	}
	t.appendUsedItem(&d.item)
	d.countUse(0)
}

// countUse adds one use, of fileCount files, to d and the directories above it.
func (d *directory) countUse(fileCount int) {
	for now := time.Now(); d != nil; d = d.parent {
		if fileCount > 0 {
			d.burstCount, d.burstTime = d.getBurstCount(now)+fileCount, now
		}
		if d.useCount, d.usedFileCount = d.useCount+1, d.usedFileCount+fileCount; d.parent != nil {
			d.parent.largestChildUseCount = max(d.parent.largestChildUseCount, d.useCount)
		}
	}
}

// markFound refunds a predicted root.
func (t *task) markFound(found *item) {
	if !found.isFound {
		found.isFound, found.isRefreshed = true, false
		t.refundCharge(&found.rootCharge, found.rootCharge.byteCount, rootHitBytes)
		t.earnedBytes += getRootBytes(found.node) / denseDivisor
		t.resumeIfRefunded()
	}
}

// getRootBytes returns the cost of a root that has been loaded, and the least one of any other.
func getRootBytes(node tree.Node) int64 {
	switch {
	case node.IsDirectory():
		return rootOverheadBytes + min(node.Root.Content.Size*entryBytes, version.MaxInlineSize)
	case node.Exists() && node.Root.Content.Size <= version.MaxInlineSize:
		return rootOverheadBytes + node.Root.Content.Size
	}
	return rootOverheadBytes
}

func (t *task) recordLookup(threadID uint32, d *directory, entry version.Entry, isCached bool) {
	switch {
	case entry.Identity.IsZero():
	case entry.Kind == version.KindDirectory:
		child := t.findDirectory(entry.Identity, d, entry.Name)
		if child.parent != d || child.name != entry.Name {
			child.moveTo(d, entry.Name)
		}
		if !isCached {
			t.refreshAfter(&child.item)
		}
		if child.enterTime.IsZero() {
			if t.markEntered(child); !isCached {
				t.recordMissedChild(d)
			}
			t.moveWalk(&child.item, !isCached)
		}
		t.markFound(&child.item)
	default:
		f, thread := t.findFile(entry.Identity, d, entry.Name), t.findThread(threadID)
		if previous := thread.foundFile; previous != f && previous != nil {
			t.useFile(previous)
		}
		if thread.foundFile = f; f.isWritten {
			f.wasMissed = f.wasMissed || !isCached
			return
		}
		if !isCached && !f.isRequested && t.resumeBytes > 0 {
			t.missCountWithoutRoom++
		}
		if !isCached {
			t.refreshAfter(&f.item)
		}
		if !f.isFound || !isCached && !f.isUsed {
			t.passLocalRanges(f)
			t.markFound(&f.item)
			t.moveWalk(&f.item, !isCached)
		}
	}
}

func (t *task) recordListing(d *directory) {
	if !d.isListedByTask {
		d.isListedByTask, d.lastName = true, ""
		if d.node.Root.LinkCount > 2 { // It has subdirectories.
			t.position = d
			t.planSignal.Notify()
		}
	}
}

func (t *task) recordOpen(node tree.Node) {
	f := t.files[node.Identity]
	if f == nil || !node.Exists() {
		return
	}
	wasWritten := f.isWritten
	if f.isWritten = isJustOverwritten(node, f.parent); wasWritten && !f.isWritten {
		t.markFound(&f.item)
		t.moveWalk(&f.item, f.wasMissed)
	}
	if f.wasMissed {
		t.refreshAfter(&f.item)
	}
	f.wasMissed = false
	t.useFile(f)
}

func (t *task) recordWrite(identity id.Identity) {
	if t.hasWritten = true; t.isFull() {
		t.forgetNodes()
	}
	// Its save ends its lease, so a walk may load it again.
	f := t.findFile(identity, nil, "")
	if f.isWritten, f.wasMissed = true, false; !f.isLoading && f.readBytes == 0 {
		f.isFound, f.isRequested = false, false
	}
}

// useFile counts a file as evidence for the files near it, unless the task has written it.
func (t *task) useFile(f *file) {
	if f.isUsed || f.isWritten {
		return
	}
	if len(t.suffixUses) >= maxSuffixCount {
		clear(t.suffixUses)
	}
	if !t.isRecentSuffix(f.suffix) || t.usedFileCount+1 == t.settledFileCount {
		t.requestPlan()
	}
	f.isUsed, t.usedFileCount, t.tickUseCount = true, t.usedFileCount+1, t.tickUseCount+1
	t.suffixUses[f.suffix] = t.usedFileCount
	t.appendUsedItem(&f.item)
	f.parent.countUse(1)
	t.recordHost(f.parent)
	t.recordListedUse(f)
}

// openFile returns the record of a file that the kernel reads.
func (t *task) openFile(node tree.Node, locate Locator) *file {
	if t.isFull() {
		t.forgetNodes()
	}
	f := t.files[node.Identity]
	if f == nil || f.parent == nil && !f.isFound {
		parent, name := t.findParent(locate())
		f = t.findFile(node.Identity, parent, name)
	}
	if !f.isFound {
		t.markEntered(f.parent)
		t.passLocalRanges(f)
		t.markFound(&f.item)
		t.moveWalk(&f.item, false)
	}
	if f.readBytes == 0 && !f.node.Exists() {
		t.earnedBytes += (getRootBytes(node) - rootOverheadBytes) / denseDivisor
	}
	t.setVersion(f, node)
	return f
}

// setVersion counts what was predicted of another version as wasted.
func (t *task) setVersion(f *file, node tree.Node) {
	if f.node.Exists() && f.node.Pointer.Version != node.Pointer.Version {
		t.expireCharge(&f.dataCharge)
		f.readBytes, f.streams, f.head, f.unread, f.dataCharge = 0, nil, nil, nil, charge{}
	}
	if f.node = stripContent(node); f.class == nil {
		f.class = t.findClass(f)
	}
}

func (t *task) recordFirstRead(f *file) {
	if t.useFile(f); f.listedTileBytes > 0 {
		t.openedTiledCount, t.settledFileCount = t.openedTiledCount+1, 0
	}
	f.class.unopenedBytes, f.class.openedBytes = f.class.unopenedBytes-f.proposedLength, f.class.openedBytes+f.proposedLength
	f.class.isOpened = true
	if f.proposedLength = 0; !f.isWritten {
		t.readFileCount++
		t.moveWalk(&f.item, t.readFileCount == 1 || f.hasDataBlocks() && len(f.unread) == 0 && !f.hasLocalRanges)
	}
}

// runUntilIdle runs the planner on request, and ages the predictions.
func (t *task) runUntilIdle() {
	ticker, rest := time.NewTicker(tickInterval), time.NewTimer(tickInterval)
	defer ticker.Stop()
	defer rest.Stop()
	for isActive, isResting, isDue := true, false, false; isActive; {
		select {
		case <-t.planSignal:
			// The task's own directory cannot wait for the end of a rest.
			if isResting {
				isDue = true
				t.planNearMiss()
			} else {
				isResting = true
				rest.Reset(t.runPlanner())
			}
		case <-rest.C:
			if isResting, isDue = isDue, false; isResting {
				rest.Reset(t.runPlanner())
			}
		case <-ticker.C:
			isActive = t.agePredictions()
		case <-t.lifetime.Done():
			return
		}
	}
}

// agePredictions reports whether the task is still active.
func (t *task) agePredictions() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.applyPendingUpdates()
	t.backOffRevoked()
	now, aheadBytes := time.Now(), t.getAheadBytes()
	expire := func(c *charge) {
		if c.byteCount > 0 && now.Sub(c.chargeTime) > predictionLifetime {
			t.expireCharge(c)
		}
	}
	if aheadBytes > 0 {
		for _, f := range t.files {
			expire(&f.rootCharge)
			if expire(&f.dataCharge); f.localBytes > 0 && now.Sub(f.dataCharge.chargeTime) > predictionLifetime {
				t.passLocalRanges(f)
			}
		}
		for _, d := range t.directories {
			expire(&d.rootCharge)
		}
	}
	if t.quietTickCount++; t.tickUseCount >= minActiveUseCount || t.tickReadBytes >= minActiveBytes {
		t.quietTickCount = 0
	} else if t.quietTickCount%maxQuietTickCount == 0 {
		t.restartWalk()
		t.beginLoad()
	}
	t.idleTickCount, t.tickUseCount, t.tickReadBytes = t.idleTickCount+1, 0, 0
	return t.idleTickCount <= maxIdleTickCount
}
