package tree

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

type snapshotMode uint8

const (
	modeOptimistic snapshotMode = iota // runs on hints and records its read set
	modeRepeated                       // the second run of a Read: the confirmed read set, and the rest as of index
	modeFixed                          // as of index
)

const (
	// inlineReadCount is the read set size that needs no further allocation and no index map: a typical path.
	inlineReadCount = 12
	// maxPointersPerRequest bounds one ring read.
	maxPointersPerRequest = 8192
)

// Snapshot is a view of the whole tree at one moment.
type Snapshot struct {
	tree  *Tree
	mode  snapshotMode
	index id.CommitIndex

	// requiresLeases makes an optimistic snapshot ignore the hints that are not leased.
	requiresLeases bool
	isLagging      bool
	// isPast gives each node the result of version.Root.GetPastRoot.
	isPast bool

	// The read set: pointers[i] is the pointer that this snapshot uses for identities[i].
	identities []id.Identity
	pointers   []pointer.Pointer
	positions  map[id.Identity]int // nil while the read set is small
	// partialReads are the directories of the read set that LimitToNames has named.
	partialReads []pointer.PartialRead
	// ownEntryCount is that of the tree at the start of a Read, and otherwise zero. usedEntries are those that its lookups have used.
	ownEntryCount uint64
	usedEntries   []*ownEntry

	// ringErr is a failure to reach the ring, which no further run can cure.
	ringErr error

	inlineIdentities [inlineReadCount]id.Identity
	inlinePointers   [inlineReadCount]pointer.Pointer
}

// idleSnapshots saves each Read an allocation of 1 KiB, which would always miss the processor's caches.
var idleSnapshots = sync.Pool{New: func() any { return new(Snapshot) }}

// returnToPool ends the use of an optimistic snapshot.
func (s *Snapshot) returnToPool() {
	*s = Snapshot{partialReads: s.partialReads[:0]}
	idleSnapshots.Put(s)
}

func (t *Tree) newOptimisticSnapshot() *Snapshot {
	snapshot := idleSnapshots.Get().(*Snapshot)
	snapshot.tree = t
	snapshot.identities = snapshot.inlineIdentities[:0]
	snapshot.pointers = snapshot.inlinePointers[:0]
	return snapshot
}

// GetIndex returns the commit index of a snapshot from At or Pin.
func (s *Snapshot) GetIndex() id.CommitIndex { return s.index }

// Load returns the node of identity, which may not exist.
func (s *Snapshot) Load(ctx context.Context, identity id.Identity) (Node, error) {
	if node, isCached := s.getCachedNode(identity); isCached && !s.isLagging {
		return node, nil
	}
	nodes, err := s.LoadMany(ctx, []id.Identity{identity})
	if err != nil {
		return Node{}, err
	}
	return nodes[0], nil
}

// LoadMany returns the nodes of identities, with one ring request and one batch of block fetches.
func (s *Snapshot) LoadMany(ctx context.Context, identities []id.Identity) ([]Node, error) {
	nodes, err := s.LoadSurviving(ctx, identities)
	for position := 0; err == nil && position < len(nodes); position++ {
		if node := &nodes[position]; !node.Exists() && !node.Pointer.Version.IsZero() {
			node.Root, err = s.tree.getPlaceholder(node.Pointer.Version)
		}
	}
	if err != nil {
		return nil, err
	}
	return nodes, nil
}

// LoadSurviving is LoadMany, except that a node whose root block is lost has its Pointer and no Root.
func (s *Snapshot) LoadSurviving(ctx context.Context, identities []id.Identity) ([]Node, error) {
	nodes := make([]Node, len(identities))
	var missing []int
	for position, identity := range identities {
		if s.isLagging {
			if err := s.tree.CheckNotSeenAfter(identity, s.index); err != nil {
				return nil, err
			}
		}
		var isCached bool
		if nodes[position], isCached = s.getCachedNode(identity); !isCached {
			nodes[position] = Node{Identity: identity}
			missing = append(missing, position)
		}
	}
	for positions := range slices.Chunk(missing, maxPointersPerRequest) {
		if err := s.fetchPointers(ctx, nodes, positions); err != nil {
			return nil, err
		}
		if err := s.fetchRoots(ctx, nodes, positions); err != nil {
			return nil, err
		}
		for index := 0; s.isPast && index < len(positions); index++ {
			nodes[positions[index]].Root = nodes[positions[index]].Root.GetPastRoot()
		}
	}
	return nodes, nil
}

// getCachedNode returns the node of identity if that needs no I/O. A hint whose root is not cached is left unused,
// because the version may be long outdated and fetching it would be wasted.
func (s *Snapshot) getCachedNode(identity id.Identity) (Node, bool) {
	if known, isKnown := s.findPointer(identity); isKnown {
		node, isCached := s.tree.getCachedNode(identity, known)
		if s.isPast {
			node.Root = node.Root.GetPastRoot()
		}
		return node, isCached
	}
	if s.mode != modeOptimistic {
		return Node{}, false
	}
	hint, hasHint := s.tree.hints.GetIfPresent(identity)
	if !hasHint || s.requiresLeases && s.tree.NeedsLease(identity) {
		return Node{}, false
	}
	node, isCached := s.tree.getCachedNode(identity, hint)
	if isCached {
		s.addRead(identity, hint)
	}
	return node, isCached
}

// findPointer returns the pointer to which this snapshot is already bound for identity.
func (s *Snapshot) findPointer(identity id.Identity) (pointer.Pointer, bool) {
	if s.mode == modeFixed {
		return s.tree.fixedPointers.GetIfPresent(fixedKey{s.index, identity})
	}
	position := s.findPosition(identity)
	if position < 0 {
		return pointer.Pointer{}, false
	}
	return s.pointers[position], true
}

// findPosition returns the index of identity in the read set, or -1.
func (s *Snapshot) findPosition(identity id.Identity) int {
	if s.positions == nil {
		return slices.Index(s.identities, identity)
	} else if position, isKnown := s.positions[identity]; isKnown {
		return position
	}
	return -1
}

func (s *Snapshot) addRead(identity id.Identity, used pointer.Pointer) {
	s.identities = append(s.identities, identity)
	s.pointers = append(s.pointers, used)
	if len(s.identities) <= inlineReadCount {
		return
	}
	if s.positions == nil {
		s.positions = make(map[id.Identity]int)
	}
	for position := len(s.positions); position < len(s.identities); position++ {
		s.positions[s.identities[position]] = position
	}
}

// fetchPointers sets the Pointer of the nodes at positions.
func (s *Snapshot) fetchPointers(ctx context.Context, nodes []Node, positions []int) error {
	var unknown []id.Identity
	var unknownPositions []int
	for _, position := range positions {
		var isKnown bool
		if nodes[position].Pointer, isKnown = s.findPointer(nodes[position].Identity); !isKnown {
			unknown = append(unknown, nodes[position].Identity)
			unknownPositions = append(unknownPositions, position)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	var pointers []pointer.Pointer
	var err error
	switch s.mode {
	case modeOptimistic:
		pointers, err = s.tree.readCurrent(ctx, unknown)
		s.ringErr = cmp.Or(s.ringErr, err)
	case modeRepeated:
		pointers, err = s.tree.Ring.ReadAt(ctx, s.index, unknown)
	case modeFixed:
		pointers, err = s.tree.readFixed(ctx, s.index, unknown)
	}
	if err != nil {
		return err
	}
	for index, position := range unknownPositions {
		nodes[position].Pointer = pointers[index]
		if s.mode == modeFixed {
			continue
		}
		s.tree.RecordSeen(unknown[index], pointers[index].Index)
		// Hard links can repeat an identity within one request.
		if known, isKnown := s.findPointer(unknown[index]); isKnown {
			nodes[position].Pointer = known
		} else {
			s.addRead(unknown[index], pointers[index])
		}
	}
	return nil
}

// fetchRoots sets the Root of the nodes at positions from their pointers.
func (s *Snapshot) fetchRoots(ctx context.Context, nodes []Node, positions []int) error {
	var versions []id.Version
	var versionPositions []int
	for _, position := range positions {
		var isCached bool
		if nodes[position], isCached = s.tree.getCachedNode(nodes[position].Identity, nodes[position].Pointer); !isCached {
			versions = append(versions, nodes[position].Pointer.Version)
			versionPositions = append(versionPositions, position)
		}
	}
	if len(versions) == 0 {
		return nil
	}
	roots, err := s.tree.LoadSurvivingRoots(ctx, versions)
	if err != nil {
		return err
	}
	for index, position := range versionPositions {
		nodes[position].Root = roots[index]
	}
	return nil
}

// ClassifyBlockError keeps a missing block of a committed version from being reported as a missing file.
func ClassifyBlockError(err error) error {
	if errkind.Of(err) == errkind.NotFound {
		return errkind.Unavailable.Errorf("a block of a committed version is on no reachable peer: %w", err)
	}
	return err
}

// confirm reports whether the whole read set is current. Each pointer was committed before the call and a replaced
// version never returns, so confirmed pointers were all current at the start of the call. Otherwise the read set
// is replaced by the current pointers, and index by their commit index if they share one.
func (s *Snapshot) confirm(ctx context.Context) (bool, error) {
	if len(s.identities) == 0 {
		return true, nil
	}
	current, index, err := s.readUsedPointers(ctx)
	if err != nil {
		return false, err
	}
	if s.isConfirmedBy(current) {
		return true, nil
	}
	for position, identity := range s.identities {
		if current[position].Version != s.pointers[position].Version {
			s.pointers[position] = current[position]
			s.tree.Remember(identity, current[position])
		}
	}
	s.index = index
	return false, nil
}
