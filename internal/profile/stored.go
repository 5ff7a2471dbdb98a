package profile

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// A name or range has a score: one more for each task that uses it, and one less for each that provably does not. So
// what differs from frame to frame is not offered, and a wrong profile is gone after a few tasks.
const (
	// offeredScore is the least score at which an item is offered. The items of the first task start with it.
	offeredScore = 2
	maxScore     = 4
	// Tasks read different large files if one skips more than a maxSkippedDivisor-th of those that the profile has as whole.
	maxSkippedDivisor = 4
	// unusedLifetime drops the names that only tasks whose kernel hides lookups could vote on.
	unusedLifetime = 6 * time.Hour

	// maxPageAccessCount and maxPageRangeCount keep an answer small enough for the connection that routes it.
	maxPageAccessCount = 2048
	maxPageRangeCount  = 8192

	// readerLifetime is the mean time for which a task that has begun to follow a profile counts as its reader.
	readerLifetime = 5 * time.Second

	accessOverheadBytes, rangeOverheadBytes = 160, 24
)

// storedProfile is one profile at the root of its key.
type storedProfile struct {
	mu      sync.Mutex
	entries []*storedAccess // in order of sequence
	byPath  map[string]*storedAccess
	// lastSequence numbers the additions, so that a reader can ask for those since its last answer.
	lastSequence  uint64
	isEstablished bool
	// hasVaryingWholeFiles limits the files that are offered as whole to those with maxScore. Any other would probably waste the
	// task's allowance.
	hasVaryingWholeFiles bool
	// leaderAccessCount is the progress of the running task that is furthest ahead.
	leaderAccessCount uint32
	byteCount         int
	// readerCount is as of readerTime.
	readerCount float64
	readerTime  time.Time
	// readBytes is a moving average over the reports.
	readBytes int64
}

type storedAccess struct {
	Access
	rangeScores []int8
	score       int8
	sequence    uint64
	useTime     time.Time
}

func (e *storedAccess) getSize() int {
	return accessOverheadBytes + len(e.Path) + rangeOverheadBytes*len(e.Ranges)
}

// findOrAddLocked returns the entry of path, which is new if its score is zero, or nil if the profile is full.
func (p *storedProfile) findOrAddLocked(path string) *storedAccess {
	entry := p.byPath[path]
	if entry == nil && len(p.entries) < maxAccessCount {
		if p.byPath == nil {
			p.byPath = map[string]*storedAccess{}
		}
		p.lastSequence++
		entry = &storedAccess{Access: Access{Path: path}, sequence: p.lastSequence}
		p.entries, p.byPath[path], p.byteCount = append(p.entries, entry), entry, p.byteCount+entry.getSize()
	}
	return entry
}

// addLive offers the accesses of a running task at once, if it is ahead of all others and no task has ended yet. The
// tasks that follow it, as after a publish, then wait for nothing that it has waited for.
func (p *storedProfile) addLive(accesses []Access, accessCount uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isEstablished || accessCount < p.leaderAccessCount {
		return
	}
	p.leaderAccessCount = accessCount
	for _, access := range accesses {
		entry := p.findOrAddLocked(access.Path)
		if entry == nil {
			return
		}
		isNew, previousCount, becomesWhole := entry.score == 0, len(entry.Ranges), access.IsWhole && !entry.IsWhole
		entry.IsWhole = entry.IsWhole || access.IsWhole
		entry.Identity, entry.IsDirectory, entry.score, entry.useTime = access.Identity, access.IsDirectory, offeredScore, time.Now()
		entry.VaryingBytes = max(entry.VaryingBytes, countNewTileBytes(access.Ranges, nil))
		entry.addRanges(access.Ranges, offeredScore)
		p.byteCount += rangeOverheadBytes * (len(entry.Ranges) - previousCount)
		if !isNew && (becomesWhole || len(entry.Ranges) > previousCount) {
			index := p.findSequenceLocked(entry.sequence)
			p.lastSequence++
			p.entries, entry.sequence = append(slices.Delete(p.entries, index, index+1), entry), p.lastSequence
		}
	}
}

func (e *storedAccess) addRanges(ranges []Range, score int8) {
	for _, r := range ranges {
		if e.addRange(r) {
			e.rangeScores = append(e.rangeScores, score)
		}
	}
}

// findSequenceLocked returns the index of the first entry whose sequence is at least the given one.
func (p *storedProfile) findSequenceLocked(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(p.entries, sequence, func(entry *storedAccess, sequence uint64) int { return cmp.Compare(entry.sequence, sequence) })
	return index
}

// addReport counts the votes of a task that has ended.
func (p *storedProfile) addReport(accesses []Access, isComplete bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, initialScore, isUsed := time.Now(), int8(1), make(map[*storedAccess]bool, len(accesses))
	if !p.isEstablished {
		initialScore = offeredScore
	} else if isComplete {
		p.compareWholeFilesLocked(accesses)
	}
	for _, access := range accesses {
		entry := p.findOrAddLocked(access.Path)
		if entry == nil || isUsed[entry] {
			continue
		}
		isUsed[entry], entry.Identity, entry.IsDirectory, entry.useTime = true, access.Identity, access.IsDirectory, now
		if entry.score == 0 || !p.isEstablished {
			entry.score = initialScore
		} else {
			entry.score = min(entry.score+1, maxScore)
		}
		if len(access.Ranges) > 0 || access.IsWhole { // Otherwise the task has found the file in its kernel's cache.
			entry.IsWhole, entry.VaryingBytes = access.IsWhole, countNewTileBytes(access.Ranges, nil)
			if p.isEstablished { // Otherwise the ranges may be this task's own.
				entry.VaryingBytes = countNewTileBytes(access.Ranges, entry.Ranges)
			}
			entry.voteOnRanges(access.Ranges, initialScore)
		}
	}
	p.isEstablished, p.byteCount = true, 0
	p.entries = slices.DeleteFunc(p.entries, func(entry *storedAccess) bool {
		if isComplete && !isUsed[entry] {
			entry.score--
		}
		isDropped := entry.score <= 0 || now.Sub(entry.useTime) > unusedLifetime
		if isDropped {
			delete(p.byPath, entry.Path)
		} else {
			p.byteCount += entry.getSize()
		}
		return isDropped
	})
}

// compareWholeFilesLocked updates hasVaryingWholeFiles from the accesses of a task, before its votes are counted.
func (p *storedProfile) compareWholeFilesLocked(accesses []Access) {
	isWhole := func(entry *storedAccess) bool { return entry != nil && entry.IsWhole && entry.score >= offeredScore }
	wholeCount, usedCount := 0, 0
	for _, entry := range p.entries {
		if isWhole(entry) {
			wholeCount++
		}
	}
	for _, access := range accesses {
		if isWhole(p.byPath[access.Path]) {
			usedCount++
		}
	}
	if wholeCount > 0 {
		p.hasVaryingWholeFiles = maxSkippedDivisor*(wholeCount-usedCount) > wholeCount
	}
}

// addReadBytes records what a task has read. It precedes the task's addReport.
func (p *storedProfile) addReadBytes(readBytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isEstablished {
		p.readBytes = readBytes
	}
	p.readBytes += (readBytes - p.readBytes) / maxScore
}

func (e *storedAccess) voteOnRanges(read []Range, initialScore int8) {
	keptCount := 0
	for index, r := range e.Ranges {
		score := e.rangeScores[index] - 1
		if slices.Contains(read, r) {
			score = min(score+2, maxScore)
			if initialScore == offeredScore {
				score = offeredScore
			}
		}
		if score > 0 {
			e.Ranges[keptCount], e.rangeScores[keptCount] = r, score
			keptCount++
		}
	}
	e.Ranges, e.rangeScores = e.Ranges[:keptCount], e.rangeScores[:keptCount]
	e.addRanges(read, initialScore)
}

// page is a part of what a profile offers.
type page struct {
	accesses               []Access
	lastSequence           uint64
	hasMore, isEstablished bool
	// These are as in profilepb.ExchangeResponse.
	leaderAccessCount, readerCount int
	readBytes                      int64
}

func (p *storedProfile) getPage(afterSequence uint64) page {
	p.mu.Lock()
	defer p.mu.Unlock()
	if afterSequence == 0 {
		p.readerCount, p.readerTime = 1+p.readerCount*math.Exp(-float64(time.Since(p.readerTime))/float64(readerLifetime)), time.Now()
	}
	result := page{lastSequence: afterSequence, isEstablished: p.isEstablished, leaderAccessCount: int(p.leaderAccessCount), readerCount: int(p.readerCount), readBytes: p.readBytes}
	rangeCount := 0
	for _, entry := range p.entries[p.findSequenceLocked(afterSequence+1):] {
		if result.hasMore = len(result.accesses) >= maxPageAccessCount || rangeCount >= maxPageRangeCount; result.hasMore {
			break
		}
		if result.lastSequence = entry.sequence; entry.score < offeredScore {
			continue
		}
		offered := Access{Path: entry.Path, Identity: entry.Identity, IsDirectory: entry.IsDirectory, VaryingBytes: entry.VaryingBytes}
		offered.IsWhole = entry.IsWhole && (!p.hasVaryingWholeFiles || entry.score == maxScore)
		for index, r := range entry.Ranges {
			if entry.rangeScores[index] >= offeredScore && !entry.IsWhole {
				offered.Ranges = append(offered.Ranges, r)
			}
		}
		result.accesses, rangeCount = append(result.accesses, offered), rangeCount+len(offered.Ranges)
	}
	return result
}

func (p *storedProfile) getSize() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return accessOverheadBytes + p.byteCount
}
