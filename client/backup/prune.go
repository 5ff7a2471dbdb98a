package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// PruneOptions selects what Prune does.
type PruneOptions struct {
	// KeepLast is the number of backups that stay, of each path. It is at least 1. The newest one without lost files stays too.
	KeepLast int
	// DryRun only selects the backups.
	DryRun bool
	// Peer, which may be nil, is told of the remaining backups if its cluster knows the destination. Otherwise that learns
	// of them at its next backup.
	Peer       *client.Client
	OnProgress ProgressFunc
}

// PruneResult describes a prune.
type PruneResult struct {
	Removed, Kept              []Info
	FreedBytes, RemainingBytes int64
}

// Prune removes old backups, and the blocks that only they or interrupted backups have. It removes nothing if a backup that would stay
// lacks a pack. Repeating an interrupted call resumes it.
func Prune(ctx context.Context, destination Destination, options PruneOptions) (result PruneResult, err error) {
	if options.KeepLast < 1 {
		return result, errkind.Invalid.Errorf("the number of backups to keep is %d, expected at least 1", options.KeepLast)
	}
	store, err := repository.Open(ctx, destination.Name, destination.KeyFile)
	if err != nil {
		return result, err
	}
	prune := func(lock *repository.Lock) error {
		manifests, damage, err := store.ListManifests(ctx)
		if err != nil {
			return err
		} else if len(damage) > 0 {
			return fmt.Errorf("nothing was removed, because the blocks of an unreadable backup are unknown; delete its manifest to give it up: %w", errors.Join(damage...))
		}
		kept, removed := selectBackups(manifests, options.KeepLast)
		if result.Kept, result.Removed = sliceutil.Map(kept, newInfo), sliceutil.Map(removed, newInfo); options.DryRun {
			return nil
		}
		swept, err := removeBackups(ctx, store, lock, kept, removed, options.OnProgress)
		if result.FreedBytes, result.RemainingBytes = swept.FreedBytes, swept.RemainingBytes; err == nil && options.Peer != nil {
			_ = putCatalog(ctx, options.Peer.GetBackupConnection(), store, kept, false) // A purge then only names too many backups.
		}
		return err
	}
	if options.DryRun {
		err = prune(nil)
	} else {
		err = store.RunLocked(ctx, repository.OperationPrune, prune)
	}
	return result, err
}

// selectBackups keeps the order of manifests, which is from old to new.
func selectBackups(manifests []*backuppb.Manifest, keepCount int) (kept, removed []*backuppb.Manifest) {
	keptCounts, hasComplete := map[string]int{}, map[string]bool{}
	for _, manifest := range slices.Backward(manifests) {
		treePath, isComplete := string(manifest.Path), manifest.LostFileCount == 0
		if keptCounts[treePath] < keepCount || isComplete && !hasComplete[treePath] {
			kept, hasComplete[treePath] = append(kept, manifest), hasComplete[treePath] || isComplete
			keptCounts[treePath]++
		} else {
			removed = append(removed, manifest)
		}
	}
	slices.Reverse(kept)
	slices.Reverse(removed)
	return kept, removed
}

func removeBackups(ctx context.Context, store *repository.Repository, lock *repository.Lock, kept, removed []*backuppb.Manifest, onProgress ProgressFunc,
) (result repository.SweepResult, err error) {
	index, err := store.LoadIndex(ctx)
	if err != nil {
		return result, err
	}
	defer index.Close()
	walk, options := newMarkWalk(index, onProgress), repository.SweepOptions{OnProgress: func(byteCount int64) { onProgress.report(0, byteCount) }}
	for position, manifest := range kept {
		isIntact, err := walk.markBackup(ctx, manifest)
		if err != nil {
			return result, err
		}
		// What is below a missing block is unknown, and would be deleted although the block may yet be found.
		if damage := index.ListDamage(); !isIntact && (manifest.LostFileCount == 0 || len(damage) > 0) {
			return result, walk.damage.newError(damage, "nothing was removed, because a backup that would stay lacks %d files or directories")
		}
		if position == 0 || manifest.PurgeUnixNano < options.OldestPurgeTime {
			options.OldestPurgeTime = manifest.PurgeUnixNano
		}
		options.NewestPurgeTime = max(options.NewestPurgeTime, manifest.PurgeUnixNano)
	}
	if err := store.DeleteManifests(ctx, removed); err != nil {
		return result, err
	}
	return index.Sweep(ctx, lock, options)
}
