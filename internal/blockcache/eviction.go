package blockcache

import (
	"maps"
	"slices"
)

// The disk tier evicts whole segments, the least recently used first. That alone would keep nothing of a working set that
// is larger than the tier and is read in a cycle, as a shot is for each frame. So, as in LIRS, the tier remembers when
// its evicted blocks were last used. A block that returns displaces nothing that was used after it: it goes to a probation
// segment, from which readers and other peers get it for a short time. New blocks always displace old ones.
// See journal/disk-cache.md.

const (
	// probationSegmentCount is how many probation segments a full tier keeps.
	probationSegmentCount = 2
	// ghostBytesFactor times the tier's size, and maxGhostCount, limit the evicted blocks that are remembered.
	ghostBytesFactor = 3
	maxGhostCount    = 1 << 20
)

// useTime is a logical clock, which advances whenever a segment is created or renewed.
type useTime uint32

// segment is the record of a pair of files. diskTier.mu guards it.
type segment struct {
	number      uint32
	isProbation bool
	size        int64 // of both files
	keys        []key
	useTime     useTime
	// hitKeys are the blocks that were read since useTime, and hitBytes is their size.
	hitKeys  map[key]struct{}
	hitBytes int64
}

// ghostTable has the last use of evicted blocks. Only the writer goroutine uses it.
type ghostTable struct {
	useTimes map[key]useTime
	segments []*segment // in the order of their eviction
	size     int64
	keyCount int
}

func (g *ghostTable) add(evicted *segment, byteLimit int64) {
	if g.useTimes == nil {
		g.useTimes = map[key]useTime{}
	}
	for _, key := range evicted.keys {
		g.useTimes[key] = evicted.useTime
	}
	g.segments, g.size, g.keyCount = append(g.segments, evicted), g.size+evicted.size, g.keyCount+len(evicted.keys)
	for len(g.segments) > 0 && (g.size/ghostBytesFactor > byteLimit || g.keyCount > maxGhostCount) {
		oldest := g.segments[0]
		g.segments, g.size, g.keyCount = slices.Delete(g.segments, 0, 1), g.size-oldest.size, g.keyCount-len(oldest.keys)
		for _, key := range oldest.keys {
			if g.useTimes[key] == oldest.useTime {
				delete(g.useTimes, key)
			}
		}
	}
}

// rememberSkippedBlocks treats them as evicted. Otherwise each frame of a cycle would find them new, and let them displace others.
func (d *diskTier) rememberSkippedBlocks(limit spaceLimit) {
	d.mu.Lock()
	skipped := d.mu.skipped
	d.mu.skipped = segment{}
	d.mu.Unlock()
	if len(skipped.keys) > 0 {
		d.ghosts.add(&skipped, limit.byteCount)
	}
}

// countsHitsLocked is false for the most recently used quarter of the segments. A prefetched block's reader, and the peers
// that load the same shot, are no sign that a block will be used again.
func (d *diskTier) countsHitsLocked(number uint32) bool {
	return int(d.mu.clock-d.mu.segments[number].useTime) >= len(d.mu.segments)/4
}

// recordHitLocked renews a segment once half of it has been read. The hits of any other segment are copied at its eviction.
func (d *diskTier) recordHitLocked(hitKey key, location location) {
	s := d.mu.segments[location.segment]
	if _, isKnown := s.hitKeys[hitKey]; isKnown {
		return
	}
	if s.hitKeys == nil {
		s.hitKeys = map[key]struct{}{}
	}
	s.hitKeys[hitKey] = struct{}{}
	if s.hitBytes += int64(location.size) + indexEntrySize; s.hitBytes > s.size/2 {
		d.renewLocked(s)
	}
}

func (d *diskTier) renewLocked(s *segment) {
	d.mu.clock++
	s.useTime, s.hitKeys, s.hitBytes = d.mu.clock, nil, 0
}

// findOldestSegments returns the least recently used segment of each kind, with size zero if there is none, and
// the size of the probation segments.
func (d *diskTier) findOldestSegments() (protected, probation segment, probationBytes int64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, s := range d.mu.segments {
		oldest := &protected
		if s.isProbation {
			oldest, probationBytes = &probation, probationBytes+s.size
		}
		if oldest.size == 0 || s.useTime < oldest.useTime || s.useTime == oldest.useTime && s.number < oldest.number {
			*oldest = segment{number: s.number, useTime: s.useTime, size: s.size, hitBytes: s.hitBytes}
		}
	}
	return protected, probation, probationBytes
}

// splitByAdmission returns the blocks that may displace protected ones, and those that go to probation.
func (d *diskTier) splitByAdmission(blocks []queuedBlock, limit spaceLimit) (protected, probation []queuedBlock) {
	oldest, _, probationBytes := d.findOldestSegments()
	isFull := d.getSize()-probationBytes > limit.byteCount-(probationSegmentCount+1)*limit.getSegmentSize()
	// The margin is for a cycle whose order varies: some blocks return sooner than others, while the oldest segment is being read.
	hitFraction := float64(oldest.hitBytes) / float64(max(oldest.size, 1))
	admissionTime := oldest.useTime + useTime(float64(d.countSegments())*(0.5+4*hitFraction))
	for _, block := range blocks {
		lastUse, isGhost := d.ghosts.useTimes[block.key]
		if delete(d.ghosts.useTimes, block.key); isFull && isGhost && lastUse <= admissionTime && block.warmErr == nil {
			probation = append(probation, block)
		} else {
			protected = append(protected, block)
		}
	}
	return protected, probation
}

// evictSegments forgets segments until newBytes more fit, and reports whether they do. removeEvictedFiles must follow.
func (d *diskTier) evictSegments(newBytes int64, limit spaceLimit) bool {
	for d.getSize()+newBytes > limit.byteCount || d.countBlocks() >= limit.blockCount {
		victim, probation, probationBytes := d.findOldestSegments()
		if probation.size > 0 && (victim.size == 0 || probation.useTime < victim.useTime || probationBytes >= probationSegmentCount*limit.getSegmentSize()) {
			victim = probation
		}
		if victim.size == 0 {
			return false
		}
		evicted, hits := d.forgetSegment(victim.number)
		if !evicted.isProbation {
			d.copyForward(hits)
		}
		d.ghosts.add(evicted, limit.byteCount)
		d.evictedNumbers = append(d.evictedNumbers, victim.number)
	}
	return true
}

func (d *diskTier) removeEvictedFiles() {
	for _, number := range d.evictedNumbers {
		d.removeSegmentFiles(number)
	}
	d.evictedNumbers = nil
}

// forgetSegment returns the segment with number, and its blocks that were read since it was last renewed.
func (d *diskTier) forgetSegment(number uint32) (forgotten *segment, hits []indexEntry) {
	for _, writer := range d.listWriters() {
		if writer.number == number {
			d.closeSegment(writer)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	forgotten = d.mu.segments[number]
	delete(d.mu.segments, number)
	d.mu.size -= forgotten.size
	forgotten.keys = slices.DeleteFunc(forgotten.keys, func(key key) bool {
		location, isStored := d.mu.locations[key]
		if !isStored || location.segment != number {
			return true
		}
		delete(d.mu.locations, key)
		_, isHit := forgotten.hitKeys[key]
		if isHit {
			hits = append(hits, indexEntry{key, location})
		}
		return isHit && !forgotten.isProbation
	})
	forgotten.hitKeys = nil
	return forgotten, hits
}

// copyForward queues blocks of an evicted segment again. Their readers verify them.
func (d *diskTier) copyForward(entries []indexEntry) {
	for _, entry := range entries {
		if data, _, err := d.readBlock(entry, nil, originReread); err == nil {
			d.mu.Lock()
			d.enqueueLocked(queuedBlock{key: entry.key, data: data})
			d.mu.Unlock()
		}
	}
}

func (d *diskTier) countSegments() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.mu.segments)
}

// listSegments returns the number of every segment.
func (d *diskTier) listSegments() []uint32 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Collect(maps.Keys(d.mu.segments))
}
