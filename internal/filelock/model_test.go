package filelock_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/pointer"
)

var seedCount = flag.Uint64("seeds", 6, "the number of seeds of each property test")

const (
	modelPeerCount  = 3
	modelOwnerCount = 8
	modelByteCount  = 4
	modelStepCount  = 50 // Their duration stays below the delay after which a waiter overtakes another.
)

// lockModel is a sequential lock manager with the type of each owner's lock on each byte, and one queue.
type lockModel struct {
	types [modelOwnerCount][modelByteCount]filelock.Type
	queue []filelock.Lock
}

func isConflicting(first, second filelock.Lock) bool {
	return first.Owner != second.Owner && first.Start <= second.End && second.Start <= first.End &&
		min(first.Type, second.Type) != filelock.Unlock && max(first.Type, second.Type) == filelock.Exclusive
}

func (m *lockModel) listBlockers(lock filelock.Lock) (owners []uint64) {
	for owner, types := range m.types {
		for offset, held := range types {
			if isConflicting(lock, newRangeLock(uint64(owner), held, uint64(offset), uint64(offset))) {
				owners = append(owners, uint64(owner))
			}
		}
	}
	return owners
}

func (m *lockModel) setLock(lock filelock.Lock) {
	for offset := lock.Start; offset <= lock.End; offset++ {
		m.types[lock.Owner][offset] = lock.Type
	}
}

// waitsFor reports whether lock waits, directly or through queued requests, for a lock of owner.
func (m *lockModel) waitsFor(lock filelock.Lock, owner uint64) bool {
	return slices.ContainsFunc(m.listBlockers(lock), func(blocker uint64) bool {
		return blocker == owner || slices.ContainsFunc(m.queue, func(queued filelock.Lock) bool { return queued.Owner == blocker && m.waitsFor(queued, owner) })
	})
}

// isGrantable reports whether no holder excludes the waiter at index, and it has no earlier one to yield to.
func (m *lockModel) isGrantable(index int) bool {
	lock := m.queue[index]
	isBehind := slices.ContainsFunc(m.queue[:index], func(earlier filelock.Lock) bool { return isConflicting(lock, earlier) })
	return len(m.listBlockers(lock)) == 0 && (!isBehind || m.types[lock.Owner] != [modelByteCount]filelock.Type{})
}

// grantWaiters follows the owners that the system has served, and fails if their order is impossible or incomplete.
func (m *lockModel) grantWaiters(isServed map[uint64]bool) error {
	for index := 0; index < len(m.queue); index++ {
		if lock := m.queue[index]; isServed[lock.Owner] && m.isGrantable(index) {
			m.setLock(lock)
			m.queue, index = slices.Delete(m.queue, index, index+1), -1
		}
	}
	for index, lock := range m.queue {
		if isServed[lock.Owner] != m.isGrantable(index) {
			return fmt.Errorf("waiter %d of %+v: served is %t, with locks %v", index, m.queue, isServed[lock.Owner], m.types)
		}
	}
	return nil
}

// compareWithModel makes random calls one at a time, and returns the first difference from lockModel.
func compareWithModel(t *testing.T, c *cluster, seed uint64) error {
	random, model, waits := rand.New(rand.NewPCG(seed, 0)), &lockModel{}, map[uint64]*pendingWait{}
	for range modelStepCount {
		owner, start := random.Uint64N(modelOwnerCount), random.Uint64N(modelByteCount)
		lock := newRangeLock(owner, filelock.Type(1+random.IntN(2)), start, start+random.Uint64N(modelByteCount-start))
		p := c.peers[owner%modelPeerCount]
		var actual, expected error
		switch action := random.IntN(10); {
		case waits[owner] != nil && action < 7:
			continue
		case waits[owner] != nil:
			waits[owner].cancel()
			<-waits[owner].done
			actual, expected = waits[owner].err, context.Canceled
			delete(waits, owner)
			model.queue = slices.DeleteFunc(model.queue, func(queued filelock.Lock) bool { return queued.Owner == owner })
		case action < 3:
			if lock.Type = filelock.Unlock; action < 2 {
				lock.Start, lock.End = 0, modelByteCount-1
			}
			actual = p.Unlock(t.Context(), file, lock)
			model.setLock(lock)
		case action < 5:
			conflict, err := p.TestLock(t.Context(), file, lock)
			if actual = p.tryLock(t, lock); err != nil || (conflict.Type == filelock.Unlock) != (actual == nil) {
				return fmt.Errorf("TestLock of %+v returned %+v and %w, and TryLock %w", lock, conflict, err, actual)
			}
			if expected = errkind.WouldBlock; len(model.listBlockers(lock)) == 0 {
				expected = nil
				model.setLock(lock)
			}
		case model.waitsFor(lock, owner):
			wait := p.startWait(t, file, lock)
			wait.cancel()
			<-wait.done
			actual, expected = wait.err, errkind.Deadlock
		default:
			waits[owner], model.queue = p.startWait(t, file, lock), append(model.queue, lock)
		}
		if !errors.Is(actual, expected) {
			return fmt.Errorf("the call with %+v returned %w, expected %w", lock, actual, expected)
		}
		time.Sleep(settleTime)
		isServed := map[uint64]bool{}
		for owner, wait := range waits {
			if wait.isDoneWithin(time.Microsecond) {
				if isServed[owner] = true; wait.err != nil {
					return fmt.Errorf("the wait of owner %d failed: %w", owner, wait.err)
				}
				delete(waits, owner)
			}
		}
		if err := model.grantWaiters(isServed); err != nil {
			return err
		}
	}
	return nil
}

// maxDetectionSeedCount is how many seeds a planted fault may survive. The search stops at the first that detects it.
const maxDetectionSeedCount = 60

// findViolation runs check on a new cluster for each seed, until one fails.
func findViolation(t *testing.T, seedCount uint64, peerCount int, check func(*testing.T, *cluster, uint64) error) (err error) {
	for seed := range seedCount {
		if runOnCluster(t, seed, peerCount, func(t *testing.T, c *cluster) { err = check(t, c, seed) }); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func TestCallsMatchTheModel(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, *seedCount, modelPeerCount, compareWithModel))
}

func TestModelDetectsPlantedFaults(t *testing.T) {
	faults := map[string]func(*cluster){
		"the queues of other peers are invisible": func(c *cluster) {
			c.editRecords = func(reader string, records []pointer.Record) []pointer.Record {
				return slices.DeleteFunc(records, func(record pointer.Record) bool {
					return record.Key != tableKey && !bytes.Contains(record.Value, []byte(reader))
				})
			}
		},
		"locks are invisible": func(c *cluster) {
			c.editRecords = func(_ string, records []pointer.Record) []pointer.Record {
				if len(records) > 0 && records[0].Key == tableKey {
					records[0].Value, _ = (&filelockpb.LockTable{FormatVersion: 1}).MarshalVT()
				}
				return records
			}
		},
		"notifications are lost": func(c *cluster) { c.Network.SetReachable("peer0", "peer1", false) },
	}
	for name, plantFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := findViolation(t, maxDetectionSeedCount, modelPeerCount, func(t *testing.T, c *cluster, seed uint64) error {
				plantFault(c)
				return compareWithModel(t, c, seed)
			})
			require.Error(t, err)
			t.Log(err)
		})
	}
}
