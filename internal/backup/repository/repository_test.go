package repository

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func createRepository(t *testing.T) *Repository {
	directory := t.TempDir()
	r, err := OpenOrCreate(t.Context(), filepath.Join(directory, "destination"), filepath.Join(directory, "key"), func() {})
	require.NoError(t, err)
	return r
}

func loadIndex(t *testing.T, r *Repository) *Index {
	index, err := r.LoadIndex(t.Context())
	require.NoError(t, err)
	t.Cleanup(index.Close)
	return index
}

func newBlocks(count int) (blocks []Block) {
	for range count {
		data := []byte(rand.Text())
		blocks = append(blocks, Block{id.HashBlock(data), data})
	}
	return blocks
}

// storeBlocks returns how many of blocks the repository lacked.
func storeBlocks(t *testing.T, r *Repository, blocks []Block) int {
	writer := loadIndex(t, r).NewWriter(0)
	var claimed []Block
	for _, block := range blocks {
		isNew, err := writer.Claim(block.Hash)
		if require.NoError(t, err); isNew {
			claimed = append(claimed, block)
		}
	}
	require.NoError(t, writer.PutBlocks(t.Context(), claimed, false))
	require.NoError(t, writer.Finish(t.Context()))
	return len(claimed)
}

func requireBlocks(t *testing.T, r *Repository, blocks []Block) {
	reader := loadIndex(t, r).NewReader(2)
	for _, block := range blocks {
		data, err := reader.ReadBlock(t.Context(), block.Hash)
		require.NoError(t, err)
		require.Equal(t, block.Data, data)
	}
}

// ageLock makes lock look as if its holder had been paused.
func ageLock(t *testing.T, lock *Lock) {
	past := time.Now().Add(-2 * abandonedLockAge)
	require.NoError(t, os.Chtimes(filepath.Join(lock.repository.Name, lock.key), past, past))
}

func doNothing(*Lock) error { return nil }

func TestBlocksAreStoredOnceWhileTheTableGrows(t *testing.T) {
	r, blocks := createRepository(t), newBlocks(maxSegmentBlocks+5*initialSlotCount)
	require.Equal(t, 100, storeBlocks(t, r, append(blocks[:100:100], blocks[:100]...)))
	require.Equal(t, len(blocks)-100, storeBlocks(t, r, blocks))
	requireBlocks(t, r, blocks)
}

func TestPruneExcludesEveryOtherOperation(t *testing.T) {
	r, operations := createRepository(t), []Operation{OperationCreate, OperationRestore, OperationVerify, OperationPrune}
	for _, first := range operations {
		for _, second := range operations {
			err := r.RunLocked(t.Context(), first, func(lock *Lock) error {
				ageLock(t, lock)
				lock.renew(t.Context())
				return r.RunLocked(t.Context(), second, doNothing)
			})
			if first == OperationPrune || second == OperationPrune {
				require.ErrorIs(t, err, errkind.WouldBlock, "%s, then %s", first, second)
			} else {
				require.NoError(t, err, "%s, then %s", first, second)
			}
		}
	}
}

func TestLockOfAKilledProcessEndsBeforeItsParentWaits(t *testing.T) {
	r, holder := createRepository(t), exec.Command("sleep", "600")
	host, err := os.Hostname()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { _, _ = holder.Process.Kill(), holder.Wait() })
	require.NoError(t, r.putMessage(t.Context(), lockPrefix+"other", &backuppb.Lock{Operation: string(OperationPrune), Host: []byte(host), ProcessId: int64(holder.Process.Pid)}))
	require.ErrorIs(t, r.RunLocked(t.Context(), OperationCreate, doNothing), errkind.WouldBlock)
	require.NoError(t, holder.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, holder.Process.Pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil))
	require.NoError(t, r.RunLocked(t.Context(), OperationCreate, doNothing))
}

func TestPausedBackupWritesNoManifestAfterAPrune(t *testing.T) {
	r := createRepository(t)
	err := r.RunLocked(t.Context(), OperationCreate, func(lock *Lock) error {
		ageLock(t, lock)
		require.NoError(t, r.RunLocked(t.Context(), OperationPrune, doNothing))
		lock.renew(t.Context())
		return r.PutManifest(t.Context(), lock, &backuppb.Manifest{Id: "late"})
	})
	require.ErrorIs(t, err, errkind.LockLost)
	manifests, _, err := r.ListManifests(t.Context())
	require.NoError(t, err)
	require.Empty(t, manifests)
}

func sweepAllBut(ctx context.Context, index *Index, lock *Lock, live []Block) error {
	for _, block := range live {
		index.SetFlag(block.Hash, FlagLive)
	}
	_, err := index.Sweep(ctx, lock, SweepOptions{OnProgress: func(int64) {}})
	return err
}

func TestPausedPruneDeletesNothingThatALaterBackupUses(t *testing.T) {
	r, blocks := createRepository(t), newBlocks(10)
	storeBlocks(t, r, blocks)
	err := r.RunLocked(t.Context(), OperationPrune, func(lock *Lock) error {
		index := loadIndex(t, r)
		ageLock(t, lock)
		require.NoError(t, r.RunLocked(t.Context(), OperationCreate, doNothing))
		require.Zero(t, storeBlocks(t, r, blocks))
		return sweepAllBut(t.Context(), index, lock, nil)
	})
	require.ErrorIs(t, err, errkind.LockLost)
	requireBlocks(t, r, blocks)
	// Had its check passed, the prune could now delete the pack at any time.
	require.Equal(t, 3, storeBlocks(t, r, blocks[:3]))
	require.NoError(t, r.RunLocked(t.Context(), OperationPrune, func(lock *Lock) error { return sweepAllBut(t.Context(), loadIndex(t, r), lock, blocks) }))
	requireBlocks(t, r, blocks)
	require.Zero(t, storeBlocks(t, r, blocks))
}

func TestPublicKeyCannotForgeAManifest(t *testing.T) {
	r := createRepository(t)
	forger := *r.codec
	forger.macKey = [32]byte{}
	sealed, err := forger.sealMessage(manifestPrefix+"forged", &backuppb.Manifest{Id: "forged"})
	require.NoError(t, err)
	require.NoError(t, r.putObject(t.Context(), manifestPrefix+"forged", sealed, true))
	manifests, damage, err := r.ListManifests(t.Context())
	require.NoError(t, err)
	require.Empty(t, manifests)
	require.ErrorContains(t, damage[0], "authentication code is wrong")
}
