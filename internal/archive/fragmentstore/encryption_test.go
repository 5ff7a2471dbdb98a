package fragmentstore_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
)

// countPlaintextFragments returns how many fragments some segment has as they are encoded.
func (f *fixture) countPlaintextFragments() (count int) {
	var stored []byte
	for _, path := range f.listSegments() {
		data, err := atomicfile.ReadFile(f.disk, path)
		require.NoError(f.t, err)
		stored = append(stored, data...)
	}
	for h := range f.model {
		fragments, err := f.Get(h.Hash)
		require.NoError(f.t, err)
		if bytes.Contains(stored, fragments[0].Encoded) {
			count++
		}
	}
	return count
}

func TestConversionLosesNothingInCrashes(t *testing.T) {
	for seed := range uint64(8) {
		runWithFixture(t, seed, func(t *testing.T, f *fixture) {
			f.addFragments(600)
			time.Sleep(time.Minute)
			require.Equal(t, 600, f.countPlaintextFragments())
			f.key.SetSecret(encryption.Secret{1})
			f.StartEncryption()
			for range 3 {
				f.crashAfterOperations(f.random.IntN(150))
				f.requireModel()
			}
			f.addFragments(100)
			time.Sleep(time.Minute)
			f.crashAndOpen(0) // The last segment has no index, so it is scanned.
			f.requireModel()
			require.Zero(t, f.countPlaintextFragments())

			paths := f.listSegments()
			_, err := fragmentstore.Open(fragmentstore.Config{FS: f.disk, Directory: "archive", BucketBits: bucketBits})
			require.ErrorIs(t, err, encryption.ErrWrongKey)
			require.Equal(t, paths, f.listSegments())
		})
	}
}

// crashAfterOperations opens the disk as a power loss leaves it after operationCount further operations, or after a minute.
func (f *fixture) crashAfterOperations(operationCount int) {
	crashed, crash := f.disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.random}
	f.onOperation.Store(new(func() {
		if operationCount--; operationCount == -1 {
			crashed = f.disk.CrashClone(crash)
		}
	}))
	time.Sleep(time.Minute)
	require.NoError(f.t, f.Close())
	f.onOperation.Store(nil)
	f.disk = crashed
	f.open()
}
