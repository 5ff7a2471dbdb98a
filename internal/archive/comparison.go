package archive

import (
	"bytes"
	"context"
	"math/bits"
	"slices"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// comparison is the difference between this peer's copy of a bucket and its fragments. A mask has a bit for each slot.
type comparison struct {
	number     uint32
	slots      []*remoteSet // nil where the holder did not answer
	formerSets []*remoteSet // those that the plan does not assign

	digest       uint64
	storedBytes  int64
	answeredMask uint64
	vacantCount  int // zero in a mirror round, whose plan omits most slots

	work       []*blockWork
	removals   []*removal
	orphans    []blockstore.Entry // blocks that have fragments, are not in the store, and are not known to be garbage
	restorable []blockstore.Entry // those of them that have enough fragments

	hasFailure   bool // a holder that the last census found did not answer, or its set changed meanwhile
	hasConflict  bool // a set changed between the survey and the sending, so its holder refused the fragments
	isUnknown    bool // the failure left the difference unknown
	isIncomplete bool // the next round has more to do
}

// blockWork is a block that some of the answering holders lack.
type blockWork struct {
	blockstore.Entry
	bucket *comparison
	// lackingMask has those holders, and sendMask the ones to which this peer has yet to send the block.
	lackingMask, sendMask uint64
	isNew                 bool // it was unarchived when the round began
}

// removal is the fragments of some blocks in each of some sets.
type removal struct {
	headers []fragment.Header // with the index of any set
	sets    []*remoteSet
	isMoved bool // as opposed to garbage
}

// isUnarchived reports whether a block has fewer than GetArchivedCount fragments. The absent holders are presumed to
// have what the others have, because no fragment is sent while many are absent. A vacant slot has nothing.
func (c *comparison) isUnarchived(lackingMask uint64, code fragment.Code) bool {
	return bits.OnesCount64(lackingMask)+c.vacantCount > code.Width-code.GetArchivedCount() || lackingMask == c.answeredMask
}

func (c *comparison) hasUnsentNewBlock() bool {
	return c.isUnknown || slices.ContainsFunc(c.work, func(work *blockWork) bool {
		return work.sendMask != 0 && work.isNew && bits.OnesCount64(work.sendMask) > bits.OnesCount64(c.answeredMask)/2
	})
}

// hasRefusedNewBlock reports whether a conflict may have left a block unarchived.
func (c *comparison) hasRefusedNewBlock(code fragment.Code) bool {
	return c.hasConflict && slices.ContainsFunc(c.work, func(work *blockWork) bool { return work.sendMask != 0 && c.isUnarchived(work.lackingMask, code) })
}

// listing is the content that the sets with one digest share.
type listing struct {
	sets []*remoteSet
	// headers are those of the first set. They are nil for the digest of this peer's own copy, unless a set is a former one.
	headers  []fragment.Header
	slotMask uint64
}

// fetchListings lists one set of each width and digest.
func (r *round) fetchListings(ctx context.Context, c *comparison, entries []blockstore.Entry) (listings []*listing, isComplete bool) {
	for position, set := range slices.Concat(c.slots, c.formerSets) {
		if set == nil {
			continue
		}
		index := slices.IndexFunc(listings, func(l *listing) bool { return l.sets[0].digest == set.digest && l.sets[0].Width == set.Width })
		if index < 0 {
			index, listings = len(listings), append(listings, &listing{})
		}
		if listings[index].sets = append(listings[index].sets, set); position < len(c.slots) {
			listings[index].slotMask |= 1 << position
			c.answeredMask |= 1 << position
		}
	}
	// An urgent round only sends, so a substitute with a few blocks of a large bucket asks for just those.
	var hashes [][]byte
	if r.isUrgent && len(entries) <= maxListedHashes {
		hashes = sliceutil.Map(entries, func(entry blockstore.Entry) []byte { return entry.Hash[:] })
	}
	for _, l := range listings {
		digest := l.sets[0].digest
		if digest == 0 || digest == c.digest && len(l.sets) == bits.OnesCount64(l.slotMask) {
			continue
		}
		// Another holder serves if the first has failed or changed.
		isListed := slices.ContainsFunc(l.sets[:min(len(l.sets), 3)], func(set *remoteSet) bool {
			l.headers = r.listSet(ctx, set, hashes)
			return l.headers != nil
		})
		if !isListed && len(l.sets) > 3 {
			return nil, false
		}
		if !isListed {
			c.hasFailure = true
			r.forgetSets(c, l)
		}
	}
	return slices.DeleteFunc(listings, func(l *listing) bool { return l.sets == nil }), true
}

// forgetSets treats the holders of a listing as if they had not answered.
func (r *round) forgetSets(c *comparison, l *listing) {
	for index := range c.slots {
		if l.slotMask>>index&1 == 1 {
			c.slots[index] = nil
		}
	}
	c.answeredMask &^= l.slotMask
	l.sets = nil
}

// listSet returns nil unless the listing has the digest that the survey found.
func (r *round) listSet(ctx context.Context, set *remoteSet, hashes [][]byte) []fragment.Header {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var response archivepb.ListResponse
	err := r.Transport.Call(ctx, set.holder.address, listMethod, &archivepb.ListRequest{Set: encodeSet(set.Set), Hashes: hashes}, &response)
	if err != nil || response.Digest != set.digest {
		return nil
	}
	headers, _ := fragment.DecodeHeaders(response.Headers) // nil if malformed
	return headers
}

func findEntry(entries []blockstore.Entry, hash id.Hash) (int, bool) {
	return slices.BinarySearchFunc(entries, hash, func(entry blockstore.Entry, hash id.Hash) int { return bytes.Compare(entry.Hash[:], hash[:]) })
}

// compareBucket fills in c from the surveyed digests and the listings of the sets that differ.
func (r *round) compareBucket(ctx context.Context, c *comparison) {
	var entries []blockstore.Entry
	var err error
	c.digest, err = r.scanBucket(c.number, func(entry blockstore.Entry) {
		entries, c.storedBytes = append(entries, entry), c.storedBytes+int64(entry.Size)
	})
	listings, isComplete := r.fetchListings(ctx, c, entries)
	if err != nil || !isComplete {
		c.hasFailure, c.isUnknown = true, true
		return
	}
	// presentMasks has, for each entry, the slots that have its fragment with its stamp.
	presentMasks := make([]uint64, len(entries))
	for _, l := range listings {
		if l.headers == nil && l.sets[0].digest != 0 {
			for index := range presentMasks {
				presentMasks[index] |= l.slotMask
			}
		}
		for _, h := range l.headers {
			if index, isStored := findEntry(entries, h.Hash); isStored && entries[index].Epoch <= h.Epoch {
				presentMasks[index] |= l.slotMask
			}
		}
	}
	acceptingMask := r.planSending(c, entries, presentMasks)
	if !r.isUrgent {
		r.planRemovals(ctx, c, listings, entries, presentMasks, acceptingMask)
	}
}

// planSending lists the blocks that some holder lacks, and returns the slots that accept fragments.
func (r *round) planSending(c *comparison, entries []blockstore.Entry, presentMasks []uint64) (acceptingMask uint64) {
	for index, set := range c.slots {
		if set != nil && set.holder.response.HasSpace && !set.holder.response.IsDraining {
			acceptingMask |= 1 << index
		}
	}
	for index, entry := range entries {
		lackingMask := c.answeredMask &^ presentMasks[index]
		if lackingMask == 0 && !c.isUnarchived(0, r.code) {
			continue
		}
		work := &blockWork{Entry: entry, bucket: c, lackingMask: lackingMask, isNew: c.isUnarchived(lackingMask, r.code)}
		if bits.OnesCount64(presentMasks[index]|acceptingMask) >= r.code.GetWriteQuorum() && (work.isNew || !r.isUrgent) {
			work.sendMask = lackingMask & acceptingMask
		}
		c.work = append(c.work, work)
	}
	return acceptingMask
}

// orphan is a block of which this peer has no copy.
type orphan struct {
	entry       blockstore.Entry
	indexMasks  map[uint8]uint64 // by width
	isDecodable bool
}

// planRemovals decides about each listed fragment that is not simply the right one in its slot.
func (r *round) planRemovals(ctx context.Context, c *comparison, listings []*listing, entries []blockstore.Entry, presentMasks []uint64, acceptingMask uint64) {
	orphans, newerStamps := map[id.Hash]*orphan{}, map[id.Epoch][]id.Hash{}
	for _, l := range listings {
		slotCount := bits.OnesCount64(l.slotMask)
		for _, h := range l.headers {
			entry := blockstore.Entry{Hash: h.Hash, Size: h.BlockSize, Epoch: h.Epoch}
			index, isStored := findEntry(entries, h.Hash)
			switch {
			case !isStored && r.isGarbage(entry):
				c.addRemovals(h, l.sets, false)
				continue
			case !isStored:
				addOrphan(orphans, entry, h, l.sets)
				continue
			case h.Epoch > entries[index].Epoch:
				newerStamps[h.Epoch] = append(newerStamps[h.Epoch], h.Hash)
				continue
			case h.Epoch < entries[index].Epoch && presentMasks[index]&l.slotMask != 0:
				c.addRemovals(h, l.sets[:slotCount], false) // these holders have it with the newer stamp too
			case h.Epoch < entries[index].Epoch:
				c.isIncomplete = c.isIncomplete || l.slotMask&acceptingMask != 0
			}
			formerSets := l.sets[slotCount:]
			if acceptingMask&^presentMasks[index] == 0 && bits.OnesCount64(presentMasks[index]) >= r.code.GetSafeCount() {
				c.addRemovals(h, formerSets, true)
				continue
			}
			for position, set := range formerSets {
				if int(set.Width) == r.code.Width && presentMasks[index]>>set.Index&1 == 1 {
					c.addRemovals(h, formerSets[position:position+1], true)
				}
			}
		}
	}
	for _, found := range orphans {
		if c.orphans = append(c.orphans, found.entry); found.isDecodable {
			c.restorable = append(c.restorable, found.entry)
		}
	}
	slices.SortFunc(c.restorable, func(a, b blockstore.Entry) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	r.releaseDrainingHolders(c, listings, orphans)
	// Another member had a newer stamp. Raising this one is safe, and makes the digests agree.
	for epoch, hashes := range newerStamps {
		_, err := r.Store.Confirm(ctx, hashes, epoch)
		c.isIncomplete, c.hasFailure = true, c.hasFailure || err != nil
	}
}

func addOrphan(orphans map[id.Hash]*orphan, entry blockstore.Entry, h fragment.Header, sets []*remoteSet) {
	found := orphans[h.Hash]
	if found == nil {
		found = &orphan{entry: entry, indexMasks: map[uint8]uint64{}}
		orphans[h.Hash] = found
	}
	found.entry.Epoch = max(found.entry.Epoch, entry.Epoch)
	for _, set := range sets {
		found.indexMasks[h.Width] |= 1 << set.Index
	}
	found.isDecodable = found.isDecodable || bits.OnesCount64(found.indexMasks[h.Width]) >= int(h.DataCount)
}

// releaseDrainingHolders removes a draining peer's fragments of the orphans that cannot be restored although every slot
// has answered. They cannot be moved, and would leave with that peer anyway.
func (r *round) releaseDrainingHolders(c *comparison, listings []*listing, orphans map[id.Hash]*orphan) {
	if c.hasFailure || bits.OnesCount64(c.answeredMask) < r.code.GetSafeCount() {
		return
	}
	for _, l := range listings {
		draining := slices.DeleteFunc(slices.Clone(l.sets), func(set *remoteSet) bool { return !set.holder.response.IsDraining })
		for index := 0; index < len(l.headers) && len(draining) > 0; index++ {
			if found := orphans[l.headers[index].Hash]; found != nil && !found.isDecodable {
				c.addRemovals(l.headers[index], draining, true)
			}
		}
	}
}

func (c *comparison) addRemovals(listed fragment.Header, sets []*remoteSet, isMoved bool) {
	if len(sets) == 0 {
		return
	}
	position := slices.IndexFunc(c.removals, func(other *removal) bool { return other.isMoved == isMoved && slices.Equal(other.sets, sets) })
	if position < 0 {
		position, c.removals = len(c.removals), append(c.removals, &removal{sets: sets, isMoved: isMoved})
	}
	c.removals[position].headers = append(c.removals[position].headers, listed)
}
