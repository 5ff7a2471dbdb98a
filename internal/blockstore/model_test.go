package blockstore

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
)

// model maps each stored block to its stamp.
type model map[id.Hash]id.Epoch

func readModel(store *Store) (model, error) {
	state := model{}
	var usage Usage
	var previous id.Hash
	var problem error
	err := store.Scan(id.Hash{}, lastHash, func(entry Entry) bool {
		if _, problem = store.Get(entry.Hash); bytes.Compare(previous[:], entry.Hash[:]) >= 0 {
			problem = fmt.Errorf("Scan returned %s after %s", entry.Hash, previous)
		}
		previous, state[entry.Hash] = entry.Hash, entry.Epoch
		usage.BlockCount++
		usage.LiveBytes += int64(entry.Size)
		return problem == nil
	})
	if actual := store.GetUsage(); problem == nil && (actual.BlockCount != usage.BlockCount || actual.LiveBytes != usage.LiveBytes) {
		problem = fmt.Errorf("usage is %+v, expected %+v", actual, usage)
	}
	if err != nil {
		return nil, err
	}
	return state, problem
}

// checkRecovered verifies that each block is as it was either before or after an interrupted operation.
func checkRecovered(recovered, before, after model) error {
	isEqual := func(expected model, hash id.Hash) bool {
		actualEpoch, isStored := recovered[hash]
		expectedEpoch, isExpected := expected[hash]
		return isStored == isExpected && actualEpoch == expectedEpoch
	}
	for _, state := range []model{recovered, before, after} {
		for hash := range state {
			if !isEqual(before, hash) && !isEqual(after, hash) {
				return fmt.Errorf("block %s: recovered %v, before %v, after %v", hash, recovered, before, after)
			}
		}
	}
	return nil
}

func TestCheckRecoveredDetectsViolations(t *testing.T) {
	a, b := id.Hash{1}, id.Hash{2}
	require.NoError(t, checkRecovered(model{a: 1}, model{a: 1}, model{a: 2, b: 2}))
	require.Error(t, checkRecovered(model{}, model{a: 1}, model{a: 2}), "lost block")
	require.Error(t, checkRecovered(model{a: 1}, model{a: 2}, model{a: 2}), "lost stamp")
	require.Error(t, checkRecovered(model{a: 1}, model{}, model{}), "lost deletion")
}

// modelRun drives a store and its model with the same random operations.
type modelRun struct {
	t        *rapid.T
	blocks   []Block
	disk     *vfs.MemFS
	store    *Store
	key      *encryption.DiskKey
	expected model

	mu sync.Mutex
	// inject runs before each disk operation.
	inject func(errorfs.Op) error
}

func newModelRun(t *rapid.T) *modelRun {
	run := &modelRun{t: t, disk: vfs.NewCrashableMem(), key: new(encryption.DiskKey), expected: model{}}
	for i, size := range []int{0, 1, 100, 100, 900, 900, 3000, 3000, 5000, 5000, 9000, copyLimit + 1} {
		run.blocks = append(run.blocks, newBlock(uint64(i), size))
	}
	run.open()
	t.Cleanup(func() { _ = run.store.Close() })
	return run
}

func (r *modelRun) setInjector(inject func(errorfs.Op) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inject = inject
}

func (r *modelRun) open() {
	var err error
	r.store, err = Open(Config{Directory: testDirectory, Capacity: 512 << 10, DiskKey: r.key, FS: errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.inject == nil {
			return nil
		}
		return r.inject(op)
	}))})
	require.NoError(r.t, err)
}

func (r *modelRun) restart(disk *vfs.MemFS) model {
	r.setInjector(nil)
	require.NoError(r.t, r.store.Close())
	r.disk = disk
	r.open()
	state, err := readModel(r.store)
	require.NoError(r.t, err)
	return state
}

// drawOperation applies a random operation to the model, and returns the function that applies it to the store.
func (r *modelRun) drawOperation(t *rapid.T) func() error {
	blocks := rapid.SliceOfN(rapid.SampledFrom(r.blocks), 1, 4).Draw(t, "blocks")
	epoch := id.Epoch(rapid.IntRange(0, 5).Draw(t, "epoch"))
	ctx, before := context.Background(), maps.Clone(r.expected)
	var wereStored []bool
	for i := range blocks {
		blocks[i].Epoch = epoch
		_, isStored := before[blocks[i].Hash]
		wereStored = append(wereStored, isStored)
	}
	switch rapid.SampledFrom([]string{"put", "put", "confirm", "delete", "compact"}).Draw(t, "operation") {
	case "put":
		for _, block := range blocks {
			r.expected[block.Hash] = max(r.expected[block.Hash], epoch)
		}
		return func() error { return r.store.Put(ctx, blocks) }
	case "confirm":
		for i, block := range blocks {
			if wereStored[i] {
				r.expected[block.Hash] = max(r.expected[block.Hash], epoch)
			}
		}
		return func() error {
			areStored, err := r.store.Confirm(ctx, getHashes(blocks), epoch)
			if err == nil {
				require.Equal(t, wereStored, areStored)
			}
			return err
		}
	case "delete":
		for _, block := range blocks {
			if r.expected[block.Hash] <= epoch {
				delete(r.expected, block.Hash)
			}
		}
		expectedCount := len(before) - len(r.expected)
		return func() error {
			count, err := r.store.Delete(ctx, getHashes(blocks), func(entry Entry) bool { return entry.Epoch <= epoch })
			if err == nil {
				require.Equal(t, expectedCount, count)
			}
			return err
		}
	}
	return func() error {
		time.Sleep(3 * maintenanceDelay)
		synctest.Wait()
		return nil
	}
}

func drawCrash(t *rapid.T) vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{
		UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsyncedPercent"),
		RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crashSeed"), 0)),
	}
}

func (r *modelRun) checkState(t *rapid.T) {
	state, err := readModel(r.store)
	require.NoError(t, err)
	require.Equal(t, r.expected, state)
}

func (r *modelRun) crashDuringOperation(t *rapid.T) {
	before, crash := maps.Clone(r.expected), drawCrash(t)
	countdown := rapid.IntRange(0, 15).Draw(t, "diskOperationCount")
	operation := r.drawOperation(t)
	var crashedDisk *vfs.MemFS
	r.setInjector(func(errorfs.Op) error {
		if countdown--; countdown == -1 {
			crashedDisk = r.disk.CrashClone(crash)
		}
		return nil
	})
	require.NoError(t, operation())
	if r.setInjector(nil); crashedDisk == nil {
		before, crashedDisk = r.expected, r.disk.CrashClone(crash)
	}
	recovered := r.restart(crashedDisk)
	require.NoError(t, checkRecovered(recovered, before, r.expected))
	r.expected = recovered
}

func TestStoreAgreesWithModelThroughCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			run := newModelRun(t)
			operate := func(t *rapid.T) { require.NoError(t, run.drawOperation(t)()) }
			t.Repeat(map[string]func(*rapid.T){
				"": run.checkState, "operate1": operate, "operate2": operate, "operate3": operate, "operate4": operate,
				"restart": func(*rapid.T) { run.restart(run.disk) },
				"loseIndexFiles": func(t *rapid.T) {
					require.NoError(t, run.store.Close())
					for _, path := range listPaths(t, run.disk, indexSuffix) {
						require.NoError(t, run.disk.Remove(path))
					}
					run.restart(run.disk)
				},
				"crashDuringOperation": run.crashDuringOperation,
			})
		})
	})
}

// A failed change may leave extra blocks after a restart, but the store must never lose a block or stamp that it reports.
func TestFailedWritesAndSyncsLoseNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			run := newModelRun(t)
			operate := func(t *rapid.T) {
				// After several errors in a row the store refuses writes for a while, on purpose.
				deadline := time.Now().Add(writeFailureBackoff + 2*probeInterval)
				for synctest.Wait(); run.store.GetDiskFailure() != nil && time.Now().Before(deadline); synctest.Wait() {
					time.Sleep(minProbeInterval)
				}
				require.NoError(t, run.drawOperation(t)())
			}
			t.Repeat(map[string]func(*rapid.T){
				"": run.checkState, "operate1": operate, "operate2": operate,
				"failDuringOperation": func(t *rapid.T) {
					before := maps.Clone(run.expected)
					countdown := rapid.IntRange(0, 6).Draw(t, "diskOperationCount")
					failure := rapid.SampledFrom([]error{syscall.EIO, syscall.ENOSPC}).Draw(t, "failure")
					operation := run.drawOperation(t)
					run.setInjector(func(op errorfs.Op) error {
						if countdown--; countdown == -1 || countdown == -2 && op.Kind != errorfs.OpFileReadAt {
							return failure
						}
						return nil
					})
					if operation() == nil {
						before = run.expected
					}
					run.setInjector(nil)
					state, err := readModel(run.store)
					require.NoError(t, err)
					require.NoError(t, checkRecovered(state, before, run.expected))
					run.expected = state
				},
				"crash": func(t *rapid.T) {
					recovered := run.restart(run.disk.CrashClone(drawCrash(t)))
					for hash, epoch := range run.expected {
						require.Contains(t, recovered, hash)
						require.GreaterOrEqual(t, recovered[hash], epoch)
					}
					run.expected = recovered
				},
			})
		})
	})
}

func TestIndexAgreesWithSortedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		drawHash := func() id.Hash {
			return id.Hash{0: byte(random.IntN(3) * 127), 3: byte(random.IntN(40)), 20: byte(random.IntN(40))}
		}
		var actual index
		expected := map[id.Hash]bool{}
		for _, insertPercent := range []int{90, 2} {
			for range rapid.IntRange(0, 8000).Draw(t, "operationCount") {
				r := record{hash: drawHash(), kind: deletionRecord, argument: 1}
				if delete(expected, r.hash); random.IntN(100) < insertPercent {
					r.kind, expected[r.hash] = blockRecord, true
				}
				actual.apply(&r, 1)
			}
			first, last := drawHash(), drawHash()
			var expectedKeys, actualKeys []string
			for hash := range expected {
				if !isLess(&hash, &first) && !isLess(&last, &hash) {
					expectedKeys = append(expectedKeys, hash.String())
				}
			}
			for entry := range actual.iterateRange(first, last) {
				actualKeys = append(actualKeys, entry.Hash.String())
			}
			slices.SortFunc(expectedKeys, strings.Compare)
			require.Equal(t, expectedKeys, actualKeys)
		}
	})
}
