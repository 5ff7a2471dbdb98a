package blockstore

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
)

// countPlaintextBlocks returns how many of blocks have their last 32 bytes in some file.
func countPlaintextBlocks(t require.TestingT, disk vfs.FS, blocks []Block) (count int) {
	var stored []byte
	for _, path := range listPaths(t, disk, "") {
		data, err := atomicfile.ReadFile(disk, path)
		require.NoError(t, err)
		stored = append(stored, data...)
	}
	for _, block := range blocks {
		if len(block.Data) >= 32 && bytes.Contains(stored, block.Data[len(block.Data)-32:]) {
			count++
		}
	}
	return count
}

func TestConversionAgreesWithModelThroughCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			run := newModelRun(t)
			operate := func(t *rapid.T) { require.NoError(t, run.drawOperation(t)()) }
			for range rapid.IntRange(0, 30).Draw(t, "plaintextOperationCount") {
				operate(t)
			}
			run.key.SetSecret(encryption.Secret{1})
			require.NoError(t, run.store.StartEncryption(context.Background()))
			t.Repeat(map[string]func(*rapid.T){"": run.checkState, "operate": operate, "crashDuringOperation": run.crashDuringOperation})
			time.Sleep(10 * time.Second)
			synctest.Wait()
			require.Zero(t, countPlaintextBlocks(t, run.disk, run.blocks))
			run.checkState(t)
		})
	})
}

func TestDamagedBlocksLeaveNoPlaintext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, key := vfs.NewMem(), new(encryption.DiskKey)
		store := openStore(t, Config{FS: disk, DiskKey: key})
		quarantineBlock := func(block Block) {
			damageRecord(t, store, block.Hash, recordHeaderSize)
			_, err := store.Get(block.Hash)
			require.ErrorIs(t, err, errkind.Corrupt)
		}
		blocks := putBlocks(t, store, 0, 4, 100_000)
		quarantineBlock(blocks[0])
		require.Equal(t, 4, countPlaintextBlocks(t, disk, blocks))

		key.SetSecret(encryption.Secret{1})
		require.NoError(t, store.StartEncryption(t.Context()))
		time.Sleep(time.Second)
		quarantineBlock(blocks[1])
		time.Sleep(time.Second)
		require.Zero(t, countPlaintextBlocks(t, disk, blocks))
		requireBlocks(t, store, blocks[2:])
		require.Len(t, store.ListQuarantined(), 2)
		part := make([]byte, 5000)
		require.NoError(t, store.ReadUnverified(blocks[2].Hash, part, 4099))
		require.Equal(t, blocks[2].Data[4099:][:5000], part)
	})
}

func TestWrongKeyIsNotTakenForDamage(t *testing.T) {
	disk, key, wrongKey := vfs.NewMem(), new(encryption.DiskKey), new(encryption.DiskKey)
	key.SetSecret(encryption.Secret{1})
	wrongKey.SetSecret(encryption.Secret{2})
	store := openStore(t, Config{FS: disk, DiskKey: key})
	blocks := putBlocks(t, store, 0, 4, 1000)
	require.NoError(t, store.Close())
	require.NoError(t, disk.Remove(listPaths(t, disk, indexSuffix)[0])) // The scan verifies each block.
	paths := listPaths(t, disk, "")
	for _, key := range []*encryption.DiskKey{nil, wrongKey} {
		_, err := Open(Config{FS: disk, Directory: testDirectory, DiskKey: key})
		require.ErrorIs(t, err, encryption.ErrWrongKey)
		require.Equal(t, paths, listPaths(t, disk, ""))
	}
	requireBlocks(t, openStore(t, Config{FS: disk, DiskKey: key}), blocks)
}
