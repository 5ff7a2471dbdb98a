package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// dataCacheSegments covers the segments that the concurrent batches are reading.
const dataCacheSegments = 64

// RestoreOptions selects what Restore does.
type RestoreOptions struct {
	// ID selects the backup. Empty means the newest one whose path has all of Include.
	ID string
	// Include, unless it is empty, limits the restore to these paths of the tree that was backed up, without snapshots. They keep
	// their position below the backup's path. A relative one starts there.
	Include []string
	// SkipSnapshots restores only the backup's own tree.
	SkipSnapshots bool
	OnProgress    ProgressFunc
}

// SkippedSnapshot is a snapshot of the backup that was not restored.
type SkippedSnapshot struct{ Name, Reason string }

// RestoreResult describes a restore.
type RestoreResult struct {
	Backup Info
	// Path is the directory without symlinks, and CommitIndex has opened it to its users.
	Path        string
	CommitIndex client.CommitIndex
	// IsResumed reports that an earlier call had started the restore.
	IsResumed bool
	// FileCount excludes directories, and the files that only snapshots have.
	FileCount        int64
	Snapshots        []string
	SkippedSnapshots []SkippedSnapshot
	QuotaCount       int64
	// HasSetSaveRules is false unless the whole tree was restored to the root of a cluster with the default rules.
	HasSetSaveRules bool
}

// Restore makes treePath, which must be unused or an empty directory, the directory that was backed up. It overwrites no file, snapshot,
// quota or save rule. Only the caller can enter the directory until it is complete. Repeating an interrupted call resumes it.
//
// If some files are damaged, it restores the others, and returns the result together with a *DamageError.
func Restore(ctx context.Context, peer *client.Client, destination Destination, treePath string, options RestoreOptions) (RestoreResult, error) {
	store, err := repository.Open(ctx, destination.Name, destination.KeyFile)
	if err != nil {
		return RestoreResult{}, err
	}
	r := &restorer{RestoreOptions: options, peer: peer.GetBackupConnection()}
	err = store.RunLocked(ctx, repository.OperationRestore, func(*repository.Lock) error { return r.restoreLocked(ctx, store, treePath) })
	return r.result, err
}

type restorer struct {
	RestoreOptions
	peer     backuppb.Connection
	manifest *backuppb.Manifest
	// depth is the position of the backup's directory in each chain.
	depth   int
	session *backuppb.RestoreSession

	index          *repository.Index
	listings, data *repository.Reader
	versions       *version.Store
	// hasEntries is false while the directory is as empty as it was found.
	hasEntries bool
	// previous, if not nil, is the top of the last whole tree. What has not changed since that is in place.
	previous *backuppb.Entry

	result           RestoreResult
	skippedFileCount atomic.Int64
	damage           damageList
}

func (r *restorer) restoreLocked(ctx context.Context, store *repository.Repository, treePath string) error {
	manifests, damage, err := store.ListManifests(ctx)
	if err != nil {
		return err
	}
	if r.manifest, err = r.selectBackup(store, manifests, damage); err != nil {
		return err
	}
	if r.index, err = store.LoadIndex(ctx); err != nil {
		return err
	}
	defer r.index.Close()
	r.listings, r.data, r.depth = r.index.NewReader(listingCacheSegments), r.index.NewReader(dataCacheSegments), len(r.manifest.Tree.Chain)-1
	r.versions, r.result.Backup = newStoredVersions(r.data), newInfo(r.manifest)
	chains, source, err := r.findIncludedChains(ctx)
	if err != nil {
		return err
	}
	request := &backuppb.OpenRestoreRequest{Path: []byte(treePath), Source: source, RequiresAcls: r.manifest.UsesAcls && r.isWholeTree()}
	opened := &backuppb.OpenRestoreResponse{}
	for _, parent := range slices.Backward(r.manifest.Tree.Chain[min(1, r.depth):r.depth]) {
		request.Parents = append(request.Parents, parent.Attributes)
	}
	if err := r.peer.Call(ctx, backuppb.OpenRestoreMethod, request, opened); err != nil {
		return err
	}
	r.session, r.hasEntries, r.result.Path, r.result.IsResumed = opened.Session, opened.IsResumed, string(opened.Path), opened.IsResumed
	if err = putCatalog(ctx, r.peer, store, manifests, true); err == nil {
		err = r.restoreTrees(ctx, chains, opened.SnapshotNames)
	}
	if err != nil {
		return errkind.MarkPartial(err, fmt.Sprintf("the restore of backup %s to %q is unfinished, and the same command resumes it", r.manifest.Id, r.result.Path))
	}
	if r.damage.countFiles() == 0 {
		return nil
	}
	return r.damage.newError(r.index.ListDamage(), "everything was restored except %d files or directories")
}

func (r *restorer) isWholeTree() bool { return r.depth == 0 && len(r.Include) == 0 }

func (r *restorer) selectBackup(store *repository.Repository, manifests []*backuppb.Manifest, damage []error) (*backuppb.Manifest, error) {
	switch {
	case r.ID != "":
		return findManifest(store, manifests, damage, r.ID)
	case len(damage) > 0:
		return nil, fmt.Errorf("the newest backup may be unreadable, so name one by its ID: %w", errors.Join(damage...))
	case len(manifests) == 0:
		return nil, errkind.NotFound.Errorf("%q has no finished backup", store.Name)
	}
	for _, manifest := range slices.Backward(manifests) {
		if !slices.ContainsFunc(r.listIncludedPaths(manifest), func(included string) bool { return !isWithin(included, string(manifest.Path)) }) {
			return manifest, nil
		}
	}
	return manifests[len(manifests)-1], nil
}

// listIncludedPaths returns clean, absolute paths in order, none of which is within another.
func (r *restorer) listIncludedPaths(manifest *backuppb.Manifest) (paths []string) {
	for _, included := range r.Include {
		if !path.IsAbs(included) {
			included = path.Join(string(manifest.Path), included)
		}
		paths = append(paths, path.Clean(included))
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	return slices.DeleteFunc(slices.Clone(paths), func(inner string) bool {
		return slices.ContainsFunc(paths, func(outer string) bool { return outer != inner && isWithin(inner, outer) })
	})
}

// findIncludedChains also returns the text that identifies this restore to one that resumes it.
func (r *restorer) findIncludedChains(ctx context.Context) (chains [][]*backuppb.Entry, source string, err error) {
	source, paths := "backup "+r.manifest.Id, r.listIncludedPaths(r.manifest)
	if len(paths) == 0 {
		return [][]*backuppb.Entry{r.manifest.Tree.Chain}, source, nil
	}
	for _, included := range paths {
		var chain []*backuppb.Entry
		if isWithin(included, string(r.manifest.Path)) {
			if chain, err = extendChain(ctx, r.listings, r.manifest.Tree.Chain, splitPath(included)[r.depth:]); err != nil {
				return nil, "", fmt.Errorf("find %q in backup %s: %w", included, r.manifest.Id, err)
			}
		}
		if chain == nil {
			return nil, "", errkind.NotFound.Errorf("backup %s of %q does not have %q", r.manifest.Id, r.manifest.Path, included)
		}
		chains = append(chains, chain)
	}
	return chains, fmt.Sprintf("%s with %d included paths (%.4s)", source, len(paths), id.HashBlock([]byte(strings.Join(paths, "\x00"))).String()), nil
}

func (r *restorer) restoreTrees(ctx context.Context, chains [][]*backuppb.Entry, usedSnapshotNames []string) error {
	for _, snapshot := range r.manifest.Snapshots {
		var refusal string
		var err error
		switch {
		case r.SkipSnapshots || len(r.Include) > 0:
			continue
		case slices.Contains(usedSnapshotNames, snapshot.Name):
			refusal = "the cluster has a snapshot with this name"
		case snapshot.ExpiryUnixSeconds != 0 && snapshot.ExpiryUnixSeconds <= time.Now().Unix():
			refusal = "it has expired"
		default:
			if refusal, err = r.restoreSnapshot(ctx, snapshot); err != nil {
				return fmt.Errorf("snapshot %q: %w", snapshot.Name, err)
			}
		}
		if refusal != "" {
			r.result.SkippedSnapshots = append(r.result.SkippedSnapshots, SkippedSnapshot{snapshot.Name, refusal})
		} else {
			r.result.Snapshots = append(r.result.Snapshots, snapshot.Name)
		}
	}
	r.skippedFileCount.Store(0)
	for _, chain := range chains {
		if err := r.restoreChain(ctx, chain, ""); err != nil {
			return err
		}
		r.result.FileCount += countFiles(chain[len(chain)-1])
	}
	r.result.FileCount -= r.skippedFileCount.Load()
	return r.finishRestore(ctx)
}

func (r *restorer) restoreSnapshot(ctx context.Context, snapshot *backuppb.Snapshot) (refusal string, err error) {
	chain := snapshot.Tree.Chain
	if err := r.restoreChain(ctx, chain, snapshot.Name); err != nil {
		return "", err
	}
	described := proto.CloneOf(snapshot)
	described.Tree, described.Path = nil, []byte(getTreePath(chain[r.depth:]))
	var response backuppb.FinishTreeResponse
	err = r.peer.CallWithoutTimeout(ctx, backuppb.FinishTreeMethod,
		&backuppb.FinishTreeRequest{Session: r.session, Attributes: chain[r.depth].Attributes, IsPartial: len(chain) > r.depth+1, Snapshot: described}, &response)
	return response.SnapshotRefusal, err
}

func (r *restorer) finishRestore(ctx context.Context) error {
	top := getTop(r.manifest.Tree)
	request := &backuppb.FinishTreeRequest{Session: r.session, Attributes: top.Attributes}
	if r.isWholeTree() && r.result.Path == "/" {
		request.SaveRules = r.manifest.SaveRules
	}
	for _, quota := range r.manifest.Quotas {
		directory := r.mapIdentity(quota.Directory)
		if slices.Equal(quota.Directory, top.Identity) {
			directory = r.session.Directory
		}
		request.Quotas = append(request.Quotas, &backuppb.Quota{Directory: directory, LimitBytes: quota.LimitBytes})
	}
	var response backuppb.FinishTreeResponse
	err := r.peer.CallWithoutTimeout(ctx, backuppb.FinishTreeMethod, request, &response)
	r.result.CommitIndex, r.result.QuotaCount, r.result.HasSetSaveRules = client.CommitIndex(response.CommitIndex), response.QuotaCount, response.HasSetSaveRules
	return err
}

func (r *restorer) mapIdentity(source []byte) []byte {
	mapped := r.session.MapIdentity(source)
	return mapped[:]
}
