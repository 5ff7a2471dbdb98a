package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// CreateOptions selects what Create does.
type CreateOptions struct {
	// Path is the directory to back up. Empty means the whole tree.
	Path string
	// Rescan relies on no earlier backup, and checks that the destination has every block.
	Rescan bool
	// OnNewKey, which may be nil, is called once the key file has been created.
	OnNewKey   func()
	OnProgress ProgressFunc
}

// Create backs up a directory as of the current commit, with the snapshots and quotas that concern it, and the save rules. It reads
// and stores only what the destination lacks, so repeating an interrupted call resumes it. It creates a new destination, and the key
// file if that is new too.
//
// If the cluster has lost some files, it stores the others, and returns the backup together with a *DamageError.
func Create(ctx context.Context, peer *client.Client, destination Destination, options CreateOptions) (Info, error) {
	for {
		if info, err := createOnce(ctx, peer, destination, options); !errors.Is(err, errPurged) {
			return info, err
		}
	}
}

// errPurged makes Create start again at a later commit index, whose tree lacks the purged files.
var errPurged = errors.New("a purge may have erased files during the backup")

func createOnce(ctx context.Context, peer *client.Client, destination Destination, options CreateOptions) (Info, error) {
	c := &creator{CreateOptions: options, peer: peer.GetBackupConnection(), manifest: &backuppb.Manifest{}}
	if err := c.peer.Call(ctx, backuppb.DescribeClusterMethod, &backuppb.PathRequest{Path: []byte(cmp.Or(options.Path, "/"))}, c.manifest); err != nil {
		return Info{}, err
	}
	current, err := c.pinTree(ctx, string(c.manifest.Path), c.manifest.Tree.CommitIndex)
	if err != nil {
		return Info{}, err
	}
	defer c.peer.CloseHandle(ctx, current.Handle)
	if c.manifest.Tree, c.manifest.Id = current.Tree, repository.NewManifestID(time.Unix(0, c.manifest.UnixNano)); current.Tree == nil {
		return Info{}, errkind.NotFound.Errorf("%q has just been purged", c.manifest.Path)
	}
	store, err := repository.OpenOrCreate(ctx, destination.Name, destination.KeyFile, func() {
		if options.OnNewKey != nil {
			options.OnNewKey()
		}
	})
	if err != nil {
		return Info{}, err
	}
	if err := store.RunLocked(ctx, repository.OperationCreate, func(lock *repository.Lock) error { return c.createLocked(ctx, store, lock) }); err != nil {
		return Info{}, err
	}
	return newInfo(c.manifest), c.damage.newError(nil, "the backup is stored without %d files or directories, which the cluster has lost")
}

type creator struct {
	CreateOptions
	peer     backuppb.Connection
	manifest *backuppb.Manifest
	writer   *repository.Writer
	listings *repository.Reader
	// versions reads the tree nodes of files from the cluster.
	versions *version.Store
	// bases are stored trees of this cluster, since which nothing has been purged. Everything below them is at the destination.
	bases  []*backuppb.Tree
	damage damageList
}

func (c *creator) pinTree(ctx context.Context, treePath string, index uint64) (*backuppb.PinnedTree, error) {
	pinned := &backuppb.PinnedTree{}
	return pinned, c.peer.Call(ctx, backuppb.PinTreeMethod, &backuppb.PathRequest{Path: []byte(treePath), CommitIndex: index}, pinned)
}

// describeCluster returns the snapshots and the time of the last purge as they are now.
func (c *creator) describeCluster(ctx context.Context) (*backuppb.Manifest, error) {
	current := &backuppb.Manifest{}
	return current, c.peer.Call(ctx, backuppb.DescribeClusterMethod, &backuppb.PathRequest{Path: []byte("/")}, current)
}

func (c *creator) createLocked(ctx context.Context, store *repository.Repository, lock *repository.Lock) error {
	manifests, _, err := store.ListManifests(ctx)
	if err != nil {
		return err
	}
	// A purge must name the destination even if this backup is interrupted.
	if err := putCatalog(ctx, c.peer, store, manifests, true); err != nil {
		return err
	}
	index, err := store.LoadIndex(ctx)
	if err != nil {
		return err
	}
	defer index.Close()
	c.manifest.MissingPacks, c.listings = index.ListMissingPacks(), index.NewReader(listingCacheSegments)
	c.writer, c.versions = index.NewWriter(c.manifest.PurgeUnixNano), retention.NewVersionStore(c.fetchBlocks)
	defer func() { _ = c.writer.Wait() }() // Its error has been returned, or follows from another.
	c.collectBases(manifests)
	if err := c.storeTree(ctx, c.manifest.Tree, ""); err != nil {
		return err
	}
	if err := c.storeSnapshots(ctx); err != nil {
		return err
	}
	if err := c.writer.Finish(ctx); err != nil {
		return err
	}
	if c.damage.countFiles() > 0 {
		if current, err := c.describeCluster(ctx); err != nil {
			return err
		} else if current.PurgeUnixNano != c.manifest.PurgeUnixNano {
			return errPurged
		}
	}
	c.manifest.AddedBytes, c.manifest.LostFileCount = c.writer.WrittenBytes.Load(), c.damage.countFiles()
	if err := store.PutManifest(ctx, lock, c.manifest); err != nil {
		return err
	}
	if manifests, _, err = store.ListManifests(ctx); err == nil { // Another backup may have finished meanwhile.
		err = putCatalog(ctx, c.peer, store, manifests, true)
	}
	if err != nil {
		return errkind.Internal.Errorf("backup %s is stored, but the cluster has not recorded it: %w", c.manifest.Id, err)
	}
	return nil
}

// collectBases takes the trees of the newest usable backup of each path.
func (c *creator) collectBases(manifests []*backuppb.Manifest) {
	own, isPathTaken := c.manifest, map[string]bool{}
	for _, other := range slices.Backward(manifests) {
		mayLackPack := slices.ContainsFunc(own.MissingPacks, func(packID string) bool { return !slices.Contains(other.MissingPacks, packID) })
		if c.Rescan || mayLackPack || other.LostFileCount > 0 || isPathTaken[string(other.Path)] ||
			other.ClusterId != own.ClusterId || other.RingId != own.RingId || other.PurgeUnixNano != own.PurgeUnixNano {
			continue
		}
		c.bases, isPathTaken[string(other.Path)] = append(c.bases, other.Tree), true
		for _, snapshot := range other.Snapshots {
			c.bases = append(c.bases, snapshot.Tree)
		}
	}
}

// storeSnapshots leaves in the manifest those that have a part of its path.
func (c *creator) storeSnapshots(ctx context.Context) error {
	var stored []*backuppb.Snapshot
	for _, snapshot := range slices.Backward(c.manifest.Snapshots) {
		treePath, backupPath := string(snapshot.Path), string(c.manifest.Path)
		if isWithin(backupPath, treePath) {
			treePath = backupPath
		} else if !isWithin(treePath, backupPath) {
			continue
		}
		var err error
		if snapshot.Tree, err = c.storeSnapshot(ctx, snapshot, treePath); err != nil {
			return fmt.Errorf("snapshot %q: %w", snapshot.Name, err)
		}
		if snapshot.Tree != nil && (getTop(snapshot.Tree).IsDirectory || treePath != backupPath) {
			stored = append(stored, snapshot)
		}
	}
	slices.Reverse(stored)
	c.manifest.Snapshots = stored
	return nil
}

// storeSnapshot returns nil if the snapshot lacks the path, or has been deleted since it was listed.
func (c *creator) storeSnapshot(ctx context.Context, snapshot *backuppb.Snapshot, treePath string) (*backuppb.Tree, error) {
	if base := c.findBase(treePath, snapshot.CommitIndex); base.GetCommitIndex() == snapshot.CommitIndex && getTreePath(base.Chain) == treePath {
		return base, nil
	}
	pinned, err := c.pinTree(ctx, treePath, snapshot.CommitIndex)
	if err == nil && pinned.Tree != nil {
		defer c.peer.CloseHandle(ctx, pinned.Handle)
		return pinned.Tree, c.storeTree(ctx, pinned.Tree, snapshot.Name)
	} else if errkind.Of(err) != errkind.Expired {
		return nil, err
	}
	current, describeErr := c.describeCluster(ctx)
	if describeErr != nil {
		return nil, describeErr
	}
	if slices.ContainsFunc(current.Snapshots, func(other *backuppb.Snapshot) bool {
		return other.Name == snapshot.Name && other.CreateUnixNano == snapshot.CreateUnixNano
	}) {
		return nil, err
	}
	return nil, nil
}

// findBase returns, of the bases that include treePath, the one that is closest to index, or nil.
func (c *creator) findBase(treePath string, index uint64) (closest *backuppb.Tree) {
	getDistance := func(tree *backuppb.Tree) uint64 { return max(tree.CommitIndex, index) - min(tree.CommitIndex, index) }
	for _, base := range c.bases {
		isCloser := closest == nil || cmp.Or(cmp.Compare(getDistance(base), getDistance(closest)), cmp.Compare(len(closest.Chain), len(base.Chain))) < 0
		if isCloser && isWithin(treePath, getTreePath(base.Chain)) {
			closest = base
		}
	}
	return closest
}

// storeTree completes the top entry of a pinned tree, and makes it a base.
func (c *creator) storeTree(ctx context.Context, tree *backuppb.Tree, snapshotName string) error {
	treePath := getTreePath(tree.Chain)
	walk := &storeWalk{creator: c, index: tree.CommitIndex, label: treeLabel{c.manifest.Id, snapshotName}}
	var previous *backuppb.Entry
	if base := c.findBase(treePath, tree.CommitIndex); base != nil {
		chain, err := extendChain(ctx, c.listings, base.Chain, splitPath(treePath)[len(base.Chain)-1:])
		if err != nil && c.damage.countFiles() == 0 {
			return err
		} else if chain != nil {
			previous = chain[len(chain)-1]
		}
		var changes backuppb.ChangedDirectories
		if err := c.peer.Call(ctx, backuppb.ReadChangesMethod, &backuppb.ChangesRequest{FromIndex: base.CommitIndex, ToIndex: tree.CommitIndex}, &changes); err != nil {
			return err
		}
		if changes.IsKnown {
			walk.changedDirectories = make(map[id.Identity]bool, len(changes.Identities))
			for _, identity := range changes.Identities {
				walk.changedDirectories[id.Identity(identity)] = true
			}
		}
	}
	if err := walk.storeTop(ctx, treePath, getTop(tree), previous); err != nil {
		return err
	}
	c.bases = append(c.bases, tree)
	return c.writer.Flush(ctx)
}

// fetchBlocks is a retention.FetchFunc.
func (c *creator) fetchBlocks(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	var request, response backuppb.ByteStrings
	for index := range hashes {
		request.Values = append(request.Values, hashes[index][:])
	}
	if err := c.peer.Call(ctx, backuppb.FetchBlocksMethod, &request, &response); err != nil {
		return nil, err
	}
	for index, block := range response.Values {
		if len(block) == 0 {
			response.Values[index] = nil
		}
	}
	return response.Values, nil
}
