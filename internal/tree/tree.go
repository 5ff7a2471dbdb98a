// Package tree joins the ring's pointers and the stored versions into one tree that is read and changed in
// transactions. It enforces no permissions.
//
// Reads and changes are optimistic. They run on hints, the pointers that this peer saw last, and the ring then
// confirms every pointer that was used, in one request: a linearizable read for Read, the transaction's conditions
// for Update. A hint is never the authority for an answer.
package tree

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// maxCachedPointers bounds the hints, and separately the pointers cached for fixed commit indexes.
const maxCachedPointers = 500_000

// Config holds the dependencies of a Tree.
type Config struct {
	Ring     pointer.Ring
	Blocks   storage.Blocks
	Versions *version.Store

	// Now is the wall clock for file times; nil means time.Now.
	Now func() time.Time

	// ReadCurrent returns pointers that were each current at some instant during the call. If they are all as of
	// one commit index it returns that index, else zero. It does not retain identities. Nil means Ring.Read.
	ReadCurrent func(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error)
	// ReadParts is ReadCurrent, except that the result for each of partialReads can be its Known pointer, with index zero, if
	// its parts are those of the current version. It may set their IsUnchanged instead, and does not retain them. Nil means ReadCurrent.
	ReadParts func(ctx context.Context, identities []id.Identity, partialReads []pointer.PartialRead) ([]pointer.Pointer, id.CommitIndex, error)
	// NeedsLease reports whether a ReadCurrent of identity now would save a later one its request. Nil means never.
	NeedsLease func(identity id.Identity) bool
	// PrefetchNames, unless it is nil, requests the leases that lookups of directories need. It does not wait.
	PrefetchNames func(directories []id.Identity)
	// NewTicket returns a ticket under which holders may confirm a transaction's blocks to the ring leader, or zero. Nil means zero.
	// isDirectoryBatch reports a transaction with the operations of several peers.
	NewTicket func(isDirectoryBatch bool) receipt.Ticket
	// RecordsFileParents reports whether every peer keeps the ParentDirectory of a file up to date. Nil means true.
	RecordsFileParents func() bool
	// RecordsLinks reports whether every peer reads and maintains the Links and Origin of a file. Nil means true.
	RecordsLinks func() bool
	// LogsEntries reports whether every peer reads the log in a directory's root. Nil means true.
	LogsEntries func() bool
	// AllowsNonces reports whether every peer reads the Nonce of a root. Nil means false.
	AllowsNonces func() bool
	// GetGroupInterval returns how long saves are collected for one pointer.Group. It is required with AllowsNonces.
	GetGroupInterval func() time.Duration
	// SeenIndexes is the table of RecordSeen. Nil means an empty one in memory.
	SeenIndexes *SeenIndexes
}

// Tree is one peer's access to the shared tree. It is safe for concurrent use.
type Tree struct {
	Config

	hints         *otter.Cache[id.Identity, pointer.Pointer]
	fixedPointers *otter.Cache[fixedKey, pointer.Pointer]
	listings      *boundedcache.Cache[string, recordListing] // by prefix

	neighbors  neighborState
	saveGroups saveGroups

	ownEntries    *boundedcache.Cache[entryKey, *ownEntry]
	ownEntryCount atomic.Uint64 // of the calls of RememberEntry
	ownEntryMutex sync.Mutex    // orders those calls

	// lossTimes has the time at which each lost root was last searched for, and placeholders what its entry last led to.
	lossTimes    *boundedcache.Cache[id.Version, time.Time]
	placeholders *boundedcache.Cache[id.Version, *version.Root]

	partialIndexes sync.Map // has the commit indexes that CheckRetained has found to be retained only for some paths
	purgeObservers sync.Map // its keys point to the functions of OnPurge
}

type fixedKey struct {
	index    id.CommitIndex
	identity id.Identity
}

// Node is one version of a file or directory. Root is nil if the identity has no version.
type Node struct {
	Identity id.Identity
	Pointer  pointer.Pointer
	Root     *version.Root
}

// Exists reports whether the identity has a version.
func (n Node) Exists() bool { return n.Root != nil }

// IsDirectory reports whether the node exists and is a directory.
func (n Node) IsDirectory() bool { return n.Root != nil && n.Root.Kind == version.KindDirectory }

// emptyRootDirectory stands for the root directory until its first change commits. Like the root of a new tmpfs,
// it is world-writable and sticky.
var emptyRootDirectory = &version.Root{
	Identity: id.RootIdentity, ParentDirectory: id.RootIdentity, Kind: version.KindDirectory, Mode: 0o1777, LinkCount: 2,
	AccessTime: time.Unix(0, 0), ModifyTime: time.Unix(0, 0), ChangeTime: time.Unix(0, 0),
}

// New returns a Tree over the given ring and stores.
func New(config Config) *Tree {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.ReadCurrent == nil {
		config.ReadCurrent = config.Ring.Read
	}
	if config.NeedsLease == nil {
		config.NeedsLease = func(id.Identity) bool { return false }
	}
	if config.NewTicket == nil {
		config.NewTicket = func(bool) receipt.Ticket { return receipt.Ticket{} }
	}
	if config.RecordsFileParents == nil {
		config.RecordsFileParents = func() bool { return true }
	}
	if config.RecordsLinks == nil {
		config.RecordsLinks = func() bool { return true }
	}
	if config.LogsEntries == nil {
		config.LogsEntries = func() bool { return true }
	}
	if config.SeenIndexes == nil {
		config.SeenIndexes = new(SeenIndexes)
	}
	return &Tree{
		Config:        config,
		neighbors:     newNeighborState(),
		ownEntries:    boundedcache.New[entryKey, *ownEntry](maxOwnEntries),
		lossTimes:     boundedcache.New[id.Version, time.Time](maxLostVersions),
		placeholders:  boundedcache.New[id.Version, *version.Root](maxLostVersions),
		listings:      boundedcache.New[string, recordListing](maxListings),
		hints:         otter.Must(&otter.Options[id.Identity, pointer.Pointer]{MaximumSize: maxCachedPointers}),
		fixedPointers: otter.Must(&otter.Options[fixedKey, pointer.Pointer]{MaximumSize: maxCachedPointers}),
	}
}

// NewUpload starts an upload in the newest known epoch. The caller closes it.
func (t *Tree) NewUpload() storage.Upload { return t.Blocks.NewUpload(t.Ring.GetEpoch()) }

// At returns the tree as of index. The snapshot is immutable, needs no ring majority, and is safe for concurrent use.
// Its permissions are those of a past tree, so a user's access also needs today's.
func (t *Tree) At(index id.CommitIndex) *Snapshot {
	return &Snapshot{tree: t, index: index, mode: modeFixed, isPast: true}
}

// AtCurrent is At for an index that stands for the current tree. The directory of an unfinished restore is private in it.
func (t *Tree) AtCurrent(index id.CommitIndex) *Snapshot {
	return &Snapshot{tree: t, index: index, mode: modeFixed}
}

// Pin returns the tree as of the current commit index, for reads that are too large for Read.
func (t *Tree) Pin(ctx context.Context) (*Snapshot, error) {
	_, index, err := t.Ring.Read(ctx, nil)
	if err != nil {
		return nil, err
	}
	return t.AtCurrent(index), nil
}

// Read runs read on the current tree, linearizably. read may run more than once, and all runs but the last may see
// outdated or inconsistent nodes, so it must have no effect other than to set its results. The error of the last
// run is returned. The snapshot is valid only during the run.
func (t *Tree) Read(ctx context.Context, read func(*Snapshot) error) error {
	for {
		snapshot := t.newOptimisticSnapshot()
		snapshot.ownEntryCount = t.ownEntryCount.Load()
		readErr := read(snapshot)
		if snapshot.ringErr != nil {
			return snapshot.ringErr
		}
		isConfirmed, err := snapshot.confirm(ctx)
		switch {
		case err != nil:
			return err
		case isConfirmed:
			snapshot.returnToPool()
			return readErr
		case snapshot.index != 0:
			// The confirming read fixed a commit index, so a second run is final however often the pointers change.
			snapshot.mode = modeRepeated
			return read(snapshot)
		}
	}
}

// Remember records a committed pointer as a hint.
func (t *Tree) Remember(identity id.Identity, current pointer.Pointer) {
	t.RecordSeen(identity, current.Index)
	t.hints.Set(identity, current)
}

// GetLastSeen returns the node of identity that this peer saw last, if it is cached. It may be outdated.
func (t *Tree) GetLastSeen(identity id.Identity) Node {
	hint, hasHint := t.hints.GetIfPresent(identity)
	if node, isCached := t.getCachedNode(identity, hint); hasHint && isCached {
		return node
	}
	return Node{}
}

// readCurrent reads current pointers and records them as hints.
func (t *Tree) readCurrent(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, error) {
	pointers, _, err := t.ReadCurrent(ctx, identities)
	for index, current := range pointers {
		t.Remember(identities[index], current)
	}
	return pointers, err
}

// ErrUnknownIndex is part of the error of a read at a commit index that the ring does not have, as after a restore. That error
// is also errkind.NotFound, but says nothing of the file that was read.
var ErrUnknownIndex = errors.New("the tree is unknown")

// readFixed reads the pointers as of index and caches them.
func (t *Tree) readFixed(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]pointer.Pointer, error) {
	pointers, err := t.Ring.ReadAt(ctx, index, identities)
	if errors.Is(err, errkind.NotFound) {
		return nil, fmt.Errorf("%w: %w", ErrUnknownIndex, err)
	}
	for position, fixed := range pointers {
		t.RememberAt(index, identities[position], fixed)
	}
	return pointers, err
}

// RememberAt caches the pointer that identity has as of index.
func (t *Tree) RememberAt(index id.CommitIndex, identity id.Identity, fixed pointer.Pointer) {
	t.RecordSeen(identity, fixed.Index)
	t.fixedPointers.Set(fixedKey{index, identity}, fixed)
}

// getCachedNode returns the node that a pointer names, if that needs no I/O.
func (t *Tree) getCachedNode(identity id.Identity, named pointer.Pointer) (Node, bool) {
	node := Node{Identity: identity, Pointer: named}
	if named.Version.IsZero() {
		if identity == id.RootIdentity {
			node.Root = emptyRootDirectory
		}
		return node, true
	}
	var isCached bool
	node.Root, isCached = t.Versions.GetCachedRoot(named.Version)
	return node, isCached
}
