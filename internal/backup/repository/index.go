package repository

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// trailerLengthSize is the size of the number that ends a pack.
const trailerLengthSize = 4

// packState is what a run knows of one pack.
type packState struct {
	id   string
	size int64 // as listed
	// isObsolete marks a pack that a prune is deleting, on which no new backup may depend.
	isObsolete bool
	isIndexed  bool
	// damage is not nil if the pack is missing, or cannot be used at all.
	damage error
}

func (p *packState) getKey() string { return packPrefix + p.id }

// Index locates the blocks of a repository. It is safe for concurrent use.
type Index struct {
	*Repository
	indexObjects, obsoleteObjects []objectInfo

	mu          sync.Mutex
	table       *table
	packs       []*packState
	packNumbers map[string]uint32
	// damage has the errors of corrupt index objects and segments.
	damage []error
}

// LoadIndex reads the index objects, and the trailers of the packs that they lack. The caller closes the result.
func (r *Repository) LoadIndex(ctx context.Context) (_ *Index, err error) {
	x := &Index{Repository: r, packNumbers: map[string]uint32{}}
	if x.table, err = newTable(initialSlotCount); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			x.Close()
		}
	}()
	// A concurrent backup writes an index object after its packs, so these must be listed last.
	if x.indexObjects, err = r.listFinished(ctx, indexPrefix); err != nil {
		return nil, err
	}
	packObjects, err := r.listFinished(ctx, packPrefix)
	if err != nil {
		return nil, err
	}
	for _, object := range packObjects {
		x.addPack(&packState{id: strings.TrimPrefix(object.key, packPrefix), size: object.size})
	}
	if err := x.readObsoleteLists(ctx); err != nil {
		return nil, err
	}
	var indexBytes int64
	for _, object := range x.indexObjects {
		indexBytes += object.size
	}
	if err := x.table.reserve(int(indexBytes / keySize)); err != nil {
		return nil, err
	}
	return x, x.scanPacks(ctx, func(_ context.Context, number uint32, pack *backuppb.Pack) error {
		return x.addBlocks(number, pack, false)
	})
}

// Close releases the table.
func (x *Index) Close() { x.table.close() }

func (x *Index) addPack(state *packState) uint32 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.addPackLocked(state)
}

// addPackLocked returns the number of the pack with the ID of state, which it adds if there is none.
func (x *Index) addPackLocked(state *packState) uint32 {
	number, isKnown := x.packNumbers[state.id]
	if !isKnown {
		number = uint32(len(x.packs))
		x.packs, x.packNumbers[state.id] = append(x.packs, state), number
	}
	return number
}

func (x *Index) findPackLocked(packID string) (uint32, *packState) {
	number, isKnown := x.packNumbers[packID]
	if !isKnown {
		number = x.addPackLocked(&packState{id: packID, damage: errkind.NotFound.Errorf("%q is missing", x.Name+"/"+packPrefix+packID)})
	}
	return number, x.packs[number]
}

func (x *Index) getPack(number uint32) *packState {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.packs[number]
}

func (x *Index) recordDamage(err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !slices.ContainsFunc(x.damage, func(known error) bool { return known.Error() == err.Error() }) {
		x.damage = append(x.damage, err)
	}
}

// visitPackLists reads objects, and records the corrupt ones.
func (x *Index) visitPackLists(ctx context.Context, objects []objectInfo, visit func(context.Context, *backuppb.Pack) error) error {
	return runForEach(ctx, objects, func(ctx context.Context, _ int, object objectInfo) error {
		var list backuppb.PackList
		err := x.readMessage(ctx, object.key, &list)
		if IsDamage(err) {
			x.recordDamage(err)
			return nil
		}
		for index := 0; err == nil && index < len(list.Packs); index++ {
			err = visit(ctx, list.Packs[index])
		}
		return err
	})
}

func (x *Index) readObsoleteLists(ctx context.Context) (err error) {
	if x.obsoleteObjects, err = x.listFinished(ctx, obsoletePrefix); err != nil {
		return err
	}
	return x.visitPackLists(ctx, x.obsoleteObjects, func(_ context.Context, pack *backuppb.Pack) error {
		x.mu.Lock()
		defer x.mu.Unlock()
		_, state := x.findPackLocked(pack.Id)
		state.isObsolete = true
		return nil
	})
}

// scanPacks calls visit concurrently, once for each pack whose blocks are known, also if it is missing.
func (x *Index) scanPacks(ctx context.Context, visit func(ctx context.Context, number uint32, pack *backuppb.Pack) error) error {
	knownPacks, isVisited := x.packs, map[uint32]bool{}
	err := x.visitPackLists(ctx, x.indexObjects, func(ctx context.Context, pack *backuppb.Pack) error {
		x.mu.Lock()
		number, state := x.findPackLocked(pack.Id)
		isRepeated := isVisited[number]
		if isVisited[number], state.isIndexed = true, true; state.damage == nil && state.size != pack.Size {
			state.damage = errkind.Corrupt.Errorf("%q has %d bytes, expected %d", x.Name+"/"+state.getKey(), state.size, pack.Size)
		}
		if x.mu.Unlock(); isRepeated {
			return nil
		}
		return visit(ctx, number, pack)
	})
	if err != nil {
		return err
	}
	var unindexed []uint32
	for number, state := range knownPacks {
		if !isVisited[uint32(number)] && state.damage == nil {
			unindexed = append(unindexed, uint32(number))
		}
	}
	return runForEach(ctx, unindexed, func(ctx context.Context, _ int, number uint32) error {
		pack, err := x.readTrailer(ctx, knownPacks[number])
		if IsDamage(err) {
			x.mu.Lock()
			defer x.mu.Unlock()
			knownPacks[number].damage = err
			return nil
		} else if err != nil {
			return err
		}
		return visit(ctx, number, pack)
	})
}

func (x *Index) readTrailer(ctx context.Context, state *packState) (*backuppb.Pack, error) {
	key, end := state.getKey(), state.size-trailerLengthSize
	if end <= 0 {
		return nil, x.newCorruptError(key, errors.New("it is too short"))
	}
	encodedLength, err := x.readObject(ctx, key, end, trailerLengthSize)
	if err != nil {
		return nil, err
	}
	if len(encodedLength) != trailerLengthSize || int64(binary.LittleEndian.Uint32(encodedLength)) > end {
		return nil, x.newCorruptError(key, errors.New("its trailer has an invalid length"))
	}
	length := int64(binary.LittleEndian.Uint32(encodedLength))
	sealed, err := x.readObject(ctx, key, end-length, length)
	if err != nil {
		return nil, err
	}
	pack := &backuppb.Pack{Size: state.size}
	if err := x.codec.openMessage(key, sealed, pack); err != nil {
		return nil, x.newCorruptError(key, err)
	}
	return pack, nil
}

// visitSegments stops at the first error.
func visitSegments(number uint32, pack *backuppb.Pack, visit func(location segmentLocation, keys []byte) error) error {
	location := segmentLocation{pack: number}
	for _, segment := range pack.Segments {
		location.offset, location.length = location.offset+location.length, segment.Length
		if err := visit(location, segment.Keys); err != nil {
			return err
		}
	}
	return nil
}

// getRank orders the copies of a block: an intact pack is better than an obsolete one, and that than a damaged one.
func (p *packState) getRank() int {
	switch {
	case p.damage != nil:
		return 0
	case p.isObsolete:
		return 1
	}
	return 2
}

func (x *Index) addBlocks(number uint32, pack *backuppb.Pack, isNew bool) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	rank := x.packs[number].getRank()
	return visitSegments(number, pack, func(location segmentLocation, keys []byte) error {
		err := x.table.reserve(len(keys) / keySize)
		for ordinal := 0; err == nil && ordinal < len(keys)/keySize; ordinal++ {
			found := x.table.addSlot(blockKey(keys[ordinal*keySize:]))
			if isNew || found.flags&flagStored == 0 || x.packs[found.segment.pack].getRank() < rank {
				found.segment, found.ordinal, found.flags = location, uint16(ordinal), found.flags|flagStored
			}
		}
		return err
	})
}

// ListDamage returns the error of each object that has been found to be missing or corrupt.
func (x *Index) ListDamage() []error {
	x.mu.Lock()
	defer x.mu.Unlock()
	damage := slices.Clone(x.damage)
	for _, state := range x.packs {
		if state.damage != nil && !state.isObsolete {
			damage = append(damage, state.damage)
		}
	}
	return damage
}

// ListMissingPacks returns the IDs of the packs that cannot be used at all, in ascending order.
func (x *Index) ListMissingPacks() (packIDs []string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, state := range x.packs {
		if state.damage != nil && !state.isObsolete {
			packIDs = append(packIDs, state.id)
		}
	}
	slices.Sort(packIDs)
	return packIDs
}

// locateBlock fails with an error for which IsDamage holds.
func (x *Index) locateBlock(hash id.Hash) (slot, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	found := *x.table.findSlot(getKey(hash))
	switch {
	case found.flags&flagStored == 0:
		return found, errkind.NotFound.Errorf("block %s is in no pack", hash)
	case found.flags&flagCorrupt != 0:
		return found, errkind.Corrupt.Errorf("%q is corrupt", x.Name+"/"+x.packs[found.segment.pack].getKey())
	}
	return found, x.packs[found.segment.pack].damage
}

// CheckBlock fails if the block is known to be missing or corrupt. It reads nothing.
func (x *Index) CheckBlock(hash id.Hash) error {
	_, err := x.locateBlock(hash)
	return err
}

// SetFlag has no effect on an unknown block.
func (x *Index) SetFlag(hash id.Hash, flag Flag) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if found := x.table.findSlot(getKey(hash)); found.flags != 0 {
		found.flags |= flag
	}
}

// HasFlag reports whether SetFlag has set flag.
func (x *Index) HasFlag(hash id.Hash, flag Flag) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.table.findSlot(getKey(hash)).flags&flag != 0
}
