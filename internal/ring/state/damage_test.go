package state

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

func createClosedState(t *testing.T) (*vfs.MemFS, Config) {
	disk := vfs.NewCrashableMem()
	config := Config{FS: disk, Directory: "/state", Logger: slog.New(slog.DiscardHandler)}
	store := createTestStore(t, config)
	store.applyBatch(store.newBatch())
	require.NoError(t, errors.Join(store.Flush(context.Background()), store.Close()))
	return disk, config
}

func TestDamagedFileIsCorrupt(t *testing.T) {
	original, config := createClosedState(t)
	names, err := original.List(config.Directory)
	require.NoError(t, err)
	corruptCount := 0
	for _, name := range names {
		path := config.Directory + "/" + name
		data, err := atomicfile.ReadFile(original, path)
		require.NoError(t, err)
		damages := [][]byte{nil, {}, data[:len(data)/2], make([]byte, len(data)), bytes.Repeat([]byte("x"), len(data))}
		for offset := 0; offset < len(data); offset += len(data)/40 + 1 {
			flipped := bytes.Clone(data)
			flipped[offset] ^= 0x15
			damages = append(damages, flipped)
		}
		for index, damaged := range damages {
			config.FS = original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			if require.NoError(t, config.FS.Remove(path)); damaged != nil {
				require.NoError(t, atomicfile.WriteUnsynced(config.FS, path, damaged))
			}
			if store, err := Open(config); err == nil {
				require.NoError(t, store.Close())
			} else if assert.True(t, errors.Is(err, errkind.Corrupt), "%s, damage %d: %v", name, index, err) {
				corruptCount++
			}
		}
	}
	require.NotZero(t, corruptCount)
}

func TestFailedReadIsNotCorrupt(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EMFILE, errors.New("an error of no known kind")} {
		for _, suffix := range []string{"MANIFEST", "OPTIONS", ".sst"} {
			disk, config := createClosedState(t)
			config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, suffix) {
					return cause
				}
				return nil
			}))
			_, err := Open(config)
			require.Error(t, err, suffix)
			require.False(t, errors.Is(err, errkind.Corrupt), err)
		}
	}
}
