package backup

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/backup/repository"
)

// VerifyResult describes what Verify has read.
type VerifyResult struct {
	// Intact and Damaged have the IDs of the backups that can and cannot be restored whole, oldest first.
	Intact, Damaged []string
	ByteCount       int64
}

// Verify reads and authenticates every byte of the destination, and checks that each backup has all of its blocks. If anything is
// missing or corrupt, it returns the result together with a *DamageError.
func Verify(ctx context.Context, destination Destination, onProgress ProgressFunc) (result VerifyResult, err error) {
	store, err := repository.Open(ctx, destination.Name, destination.KeyFile)
	if err != nil {
		return result, err
	}
	err = store.RunLocked(ctx, repository.OperationVerify, func(*repository.Lock) error {
		manifests, manifestDamage, err := store.ListManifests(ctx)
		if err != nil {
			return err
		}
		index, err := store.LoadIndex(ctx)
		if err != nil {
			return err
		}
		defer index.Close()
		var byteCount atomic.Int64
		err = index.VerifyPacks(ctx, func(packBytes int64) {
			byteCount.Add(packBytes)
			onProgress.report(0, packBytes)
		})
		if result.ByteCount = byteCount.Load(); err != nil {
			return err
		}
		walk := newMarkWalk(index, onProgress)
		for _, manifest := range slices.Backward(manifests) { // The list of files is limited, and the newest matter most.
			if isIntact, err := walk.markBackup(ctx, manifest); err != nil {
				return err
			} else if isIntact {
				result.Intact = slices.Insert(result.Intact, 0, manifest.Id)
			} else {
				result.Damaged = slices.Insert(result.Damaged, 0, manifest.Id)
			}
		}
		return walk.damage.newError(append(manifestDamage, index.ListDamage()...), "the destination is damaged, which affects %d files or directories of its readable backups")
	})
	return result, err
}
