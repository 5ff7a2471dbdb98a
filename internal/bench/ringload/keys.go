package ringload

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// rangeSize is the number of pointers that one call creates or checks.
	rangeSize = 1000
	// directoryCount is the number of directories over which the keys are spread.
	directoryCount = 4096
)

// keySpace knows the version that each pointer must have.
type keySpace struct {
	seed     uint64
	recorder *bench.Recorder

	// states has twice the number of a key's acknowledged swaps, plus one while a swap is in flight.
	states []atomic.Uint32
}

func newKeySpace(keyCount int, recorder *bench.Recorder) *keySpace {
	return &keySpace{seed: rand.Uint64(), recorder: recorder, states: make([]atomic.Uint32, keyCount)}
}

func (k *keySpace) fillPseudorandom(data []byte, key int, variant uint32) {
	random := rand.NewPCG(k.seed+uint64(variant), uint64(key))
	for ; len(data) > 0; data = data[8:] {
		binary.LittleEndian.PutUint64(data, random.Uint64())
	}
}

func (k *keySpace) getIdentity(key int) (identity id.Identity) {
	k.fillPseudorandom(identity[:], key, 0)
	return identity
}

func (k *keySpace) getVersion(key int, swapCount uint32) (version id.Version) {
	k.fillPseudorandom(version[:], key, swapCount+1)
	return version
}

func (k *keySpace) newSwap(key int, expectedCount, newCount uint32) *pointer.Transaction {
	return &pointer.Transaction{Swaps: []pointer.Swap{{Identity: k.getIdentity(key), Expected: k.getVersion(key, expectedCount), New: k.getVersion(key, newCount)}},
		Directories: []id.Identity{k.getDirectory(key % directoryCount)}}
}

func (k *keySpace) getDirectory(number int) id.Identity { return k.getIdentity(-1 - number) }

func (k *keySpace) visitRanges(ctx context.Context, clients []Client, keyCount int, visit func(ctx context.Context, client Client, startKey, endKey int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(len(clients))
	for startKey := 0; startKey < keyCount && groupContext.Err() == nil; startKey += rangeSize {
		group.Go(func() error {
			return visit(groupContext, clients[startKey/rangeSize%len(clients)], startKey, min(startKey+rangeSize, keyCount))
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (k *keySpace) createRange(ctx context.Context, client Client, startKey, endKey int) error {
	transaction := &pointer.Transaction{Swaps: make([]pointer.Swap, 0, rangeSize)}
	for key := startKey; key < endKey; key++ {
		transaction.Swaps = append(transaction.Swaps, pointer.Swap{Identity: k.getIdentity(key), New: k.getVersion(key, 0)})
	}
	_, err := client.Commit(ctx, transaction)
	return err
}

// swapRange must not run beside other calls for its keys.
func (k *keySpace) swapRange(ctx context.Context, client Client, startKey, endKey int) error {
	transaction := &pointer.Transaction{Swaps: make([]pointer.Swap, 0, rangeSize)}
	for key := startKey; key < endKey; key++ {
		swapCount := k.states[key].Add(2) / 2
		transaction.Swaps = append(transaction.Swaps, k.newSwap(key, swapCount-1, swapCount).Swaps...)
	}
	_, err := client.Commit(ctx, transaction)
	return err
}

func (k *keySpace) checkRange(ctx context.Context, client Client, startKey, endKey int) error {
	identities := make([]id.Identity, 0, rangeSize)
	for key := startKey; key < endKey; key++ {
		identities = append(identities, k.getIdentity(key))
	}
	pointers, _, err := client.Read(ctx, identities)
	for i, answer := range pointers {
		k.checkVersion(startKey+i, k.states[startKey+i].Load(), answer.Version)
	}
	return err
}

// checkVersion records a failure unless version was key's at some time since its state was startState.
func (k *keySpace) checkVersion(key int, startState uint32, version id.Version) {
	minimumCount, maximumCount := startState/2, (k.states[key].Load()+1)/2
	for count := minimumCount; count <= maximumCount; count++ {
		if version == k.getVersion(key, count) {
			return
		}
	}
	k.recorder.AddFailure(bench.Stale, "key %d has version %s, which is not one of its versions %d to %d", key, version, minimumCount, maximumCount)
}

func (k *keySpace) readKey(ctx context.Context, client Client, random *rand.Rand) error {
	key := bench.DrawZipf(random, len(k.states))
	startState := k.states[key].Load()
	pointers, _, err := client.Read(ctx, []id.Identity{k.getIdentity(key)})
	if err == nil {
		k.checkVersion(key, startState, pointers[0].Version)
	}
	return err
}

// swapKey draws again while the drawn key has a swap in flight, so that every call is a commit and none a conflict.
func (k *keySpace) swapKey(ctx context.Context, client Client, random *rand.Rand) error {
	for {
		key := bench.DrawZipf(random, len(k.states))
		if state := k.states[key].Load(); state%2 == 0 && k.states[key].CompareAndSwap(state, state+1) {
			_, err := client.Commit(ctx, k.newSwap(key, state/2, state/2+1))
			if errors.Is(err, errkind.Stale) {
				k.recorder.AddFailure(bench.Stale, "a swap from the acknowledged version %d of key %d was refused", state/2, key)
			} else if err == nil {
				k.states[key].Add(1)
			}
			return err
		}
	}
}

// checkRefusal sends a swap from a version that the key never had.
func (k *keySpace) checkRefusal(ctx context.Context, client Client, random *rand.Rand) error {
	const unusedCount = 1 << 31
	key := bench.DrawZipf(random, len(k.states))
	_, err := client.Commit(ctx, k.newSwap(key, unusedCount, unusedCount+1))
	if err == nil {
		k.recorder.AddFailure(bench.Corrupt, "a swap from a wrong version of key %d was accepted", key)
	} else if !errors.Is(err, errkind.Stale) {
		return err
	}
	return nil
}
