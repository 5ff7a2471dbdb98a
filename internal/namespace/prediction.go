package namespace

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// An owner that loaded and stored the files of hundreds of operations would wait for the slowest of hundreds of holders,
// twice for each batch. So an origin drafts its operation on the versions that it saw last, stores the files' new roots,
// and sends the files that it has assumed. The owner drafts and checks the operation again: to it, the assumed files are
// hints that the commit confirms, and it uses a stored root only if its own draft has that hash. A wrong prediction
// therefore costs only time. See journal/busy-directories.md.

// largeBatchSize is the number of operations from which an owner asks for stored roots. In a smaller batch it stores them in the
// same requests as the directory's root, which saves each origin a round of stores. See journal/frame-steps.md.
const largeBatchSize = 8

// errRootsNotNeeded ends a prediction after its known nodes are set.
var errRootsNotNeeded = errors.New("the owner stores the roots")

// needsStoredRoots reports whether an owner of directory has recently had large batches.
func (n *Namespace) needsStoredRoots(directory id.Identity) bool {
	busy, isKnown := n.busyOwners.GetIfPresent(directory)
	return isKnown && time.Since(busy.time) < contentionPeriod
}

// addPrediction sets the known nodes and stored roots of operation, as far as it can. Unless upload is nil, it has those
// roots and is durable, and the caller closes it.
func (n *Namespace) addPrediction(ctx context.Context, operation *namespacepb.Operation) (upload storage.Upload) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	roots, upload, _ := n.Tree.StoreRoots(ctx, func(drafts *tree.Change) error {
		c := n.newOperationChange(drafts, operation)
		c.isPrediction = true
		_, err := c.applyOperation(ctx, operation, func(ctx context.Context, entry Entry) (Location, error) {
			location, err := c.lookUpLastSeen(ctx, entry)
			if location.Node.Exists() && !location.Node.IsDirectory() {
				operation.KnownNodes = append(operation.KnownNodes, encodeNode(location.Node))
			}
			return location, err
		})
		if !n.needsStoredRoots(id.Identity(operation.Directory)) {
			return errRootsNotNeeded
		}
		return err
	})
	if upload == nil {
		return nil
	}
	if upload.Wait(ctx) != nil {
		upload.Close()
		return nil
	}
	operation.Epoch = min(operation.Epoch, uint32(upload.GetEpoch()))
	for _, root := range roots {
		operation.StoredRoots = append(operation.StoredRoots,
			&namespacepb.StoredRoot{Identity: root.Identity[:], Version: root.Version[:], ChangeUnixNano: root.ChangeTime.UnixNano(), Nonce: root.Nonce})
	}
	return upload
}

// lookUpLastSeen guesses the location of entry. It fetches no node of the directory, and no file: what is not cached counts as absent.
func (c *Change) lookUpLastSeen(ctx context.Context, entry Entry) (location Location, err error) {
	location.Name = entry.Name
	if location.Parent, err = c.Load(ctx, entry.Directory); err != nil {
		return location, err
	}
	if err := tree.RequireDirectory(location.Parent); err != nil {
		return location, err
	}
	identity := entry.Base.Identity
	if identity.IsZero() {
		identity = c.namespace.Tree.GuessEntry(ctx, location.Parent, entry.Name).Identity
	}
	if !identity.IsZero() {
		location.Node = c.namespace.Tree.GetLastSeen(identity)
	}
	return location, nil
}

// rememberNode makes a committed node, which was decoded from encoded, the hint of its identity, unless that is newer.
func (n *Namespace) rememberNode(node tree.Node, encoded *namespacepb.Node) (isRemembered bool) {
	if isRemembered = node.Exists() && node.Pointer.Index > n.Tree.GetLastSeen(node.Identity).Pointer.Index; isRemembered {
		n.Tree.Versions.CacheRoot(node.Pointer.Version, node.Root, len(encoded.Root))
		n.Tree.Remember(node.Identity, node.Pointer)
	}
	return isRemembered
}

// refreshHints brings the owner's hints of the files of operation up to date before it joins a batch, in which an
// outdated one would make all operations conflict. After a prediction that needs no I/O. It returns the versions
// whose roots it has cached. The caller evicts them afterwards, because an origin that has missed a purge can send a purged one.
func (n *Namespace) refreshHints(ctx context.Context, operation *namespacepb.Operation) (cachedVersions []id.Version) {
	for _, encoded := range operation.KnownNodes {
		if node, err := decodeNode(encoded); err == nil && n.rememberNode(node, encoded) {
			cachedVersions = append(cachedVersions, node.Pointer.Version)
		}
	}
	if directory := n.Tree.GetLastSeen(id.Identity(operation.Directory)); directory.IsDirectory() { // The batch then waits for no leaf.
		_, _, _ = n.Tree.Versions.LookupEntry(ctx, directory.Root.Content, string(operation.Name))
	}
	for _, base := range []Base{decodeBase(operation.SourceBase), decodeBase(operation.TargetBase)} {
		if base.Check(n.Tree.GetLastSeen(base.Identity)) != nil {
			_ = n.Tree.Read(ctx, func(snapshot *tree.Snapshot) error { // The batch meets any error again.
				_, err := snapshot.Load(ctx, base.Identity)
				return err
			})
		}
	}
	return cachedVersions
}

func useStoredRoots(change *tree.Change, operation *namespacepb.Operation) {
	for _, encoded := range operation.StoredRoots {
		stored := tree.StoredRoot{ChangeTime: time.Unix(0, encoded.ChangeUnixNano), Nonce: encoded.Nonce}
		copy(stored.Identity[:], encoded.Identity)
		copy(stored.Version[:], encoded.Version)
		change.UseStoredRoot(stored)
	}
}

// keepStoredRoots returns, by version, the stored roots of operation that the reply need not repeat, and marks them.
func (n *Namespace) keepStoredRoots(operation *namespacepb.Operation) map[string]*version.Root {
	roots := map[string]*version.Root{}
	for _, stored := range operation.StoredRoots {
		roots[string(stored.Version)], stored.IsKept = n.Tree.Versions.GetCachedRoot(id.Version(stored.Version))
	}
	return roots
}

// encodeResult is encodeNode for the reply to operation. The root of a small file has its content, which the origin has sent.
func encodeResult(node tree.Node, operation *namespacepb.Operation) *namespacepb.Node {
	for _, stored := range operation.StoredRoots {
		if stored.IsKept && string(stored.Version) == string(node.Pointer.Version[:]) {
			node.Root = nil
			encoded := encodeNode(node)
			encoded.StoredVersion = stored.Version
			return encoded
		}
	}
	return encodeNode(node)
}
