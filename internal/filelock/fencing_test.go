package filelock_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	faultPeerCount = 4
	ownersPerPeer  = 2
	faultCount     = 5
)

// criticalSection is a lock, with the indexes of the commits that were acknowledged under it.
type criticalSection struct {
	lock    filelock.Lock
	indexes []id.CommitIndex
}

// faultHistory is what the owners of one run were told.
type faultHistory struct {
	mu          sync.Mutex
	sections    []criticalSection
	fencedCount int
	lastHolder  atomic.Pointer[peer]
}

// runOwner locks, commits and unlocks until ctx ends. It ignores IsLost, as a process that was paused would.
func (h *faultHistory) runOwner(ctx context.Context, p *peer, owner uint64, random *rand.Rand) {
	// A quarter of the timeouts are so short that they can end in the middle of a commit.
	callWithTimeout := func(maxTimeout time.Duration, call func(context.Context)) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(random.Int64N(int64(maxTimeout)))>>(12*(random.IntN(4)/3)))
		defer cancel()
		call(ctx)
	}
	for goroutine.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) {
		start := random.Uint64N(2)
		section := criticalSection{lock: newRangeLock(owner, filelock.Type(1+random.IntN(2)), start, start+random.Uint64N(2))}
		acquireLock := []func(context.Context, id.Identity, filelock.Lock) (*filelock.Session, error){p.TryLock, p.WaitForLock}[random.IntN(2)]
		var session *filelock.Session
		callWithTimeout(time.Minute, func(ctx context.Context) { session, _ = acquireLock(ctx, file, section.lock) })
		if session == nil {
			continue
		}
		h.lastHolder.Store(p)
		var err error
		for attempt := 0; len(section.indexes) < 3 && attempt < 100 && !errors.Is(err, filelock.ErrSessionLost); attempt++ {
			var index id.CommitIndex
			if callWithTimeout(10*time.Second, func(ctx context.Context) { index, err = p.commitFenced(ctx, session) }); err == nil {
				section.indexes = append(section.indexes, index)
			}
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		}
		callWithTimeout(10*time.Second, func(ctx context.Context) { _ = p.Unlock(ctx, file, section.lock) })
		h.mu.Lock()
		if h.sections = append(h.sections, section); errors.Is(err, filelock.ErrSessionLost) {
			h.fencedCount++
		}
		h.mu.Unlock()
	}
}

// checkExclusion requires that the ring ordered all commits under a lock before or after all those under a conflicting
// one. It uses no clock.
func (h *faultHistory) checkExclusion() error {
	sections := slices.DeleteFunc(h.sections, func(section criticalSection) bool { return len(section.indexes) == 0 })
	for index, first := range sections {
		for _, second := range sections[:index] {
			if isConflicting(first.lock, second.lock) && first.indexes[0] < slices.Max(second.indexes) && second.indexes[0] < slices.Max(first.indexes) {
				return fmt.Errorf("the commits of %+v and %+v interleave", first, second)
			}
		}
	}
	return nil
}

// injectFault lasts for between half and twice the session timeout.
func (c *cluster) injectFault(random *rand.Rand, victim *peer) {
	member := c.Members[random.IntN(len(c.Members))]
	duration := filelock.SessionTimeout/2 + time.Duration(random.Int64N(int64(filelock.SessionTimeout*3/2)))
	switch random.IntN(6) {
	case 0, 1:
		c.cutLinks(victim, true, true)
	case 2:
		c.cutLinks(victim, false, true)
	case 3: // Its messages arrive after the pause.
		victim.endpoint.SetDelay(duration)
	case 4:
		member.Kill()
		defer member.Start()
	case 5:
		member.ClockOffset.Add(int64(time.Hour) * (random.Int64N(3) - 1))
		for _, other := range c.peers {
			c.Network.SetReachable(other.endpoint.Address(), victim.endpoint.Address(), false)
		}
	}
	time.Sleep(duration)
	victim.endpoint.SetDelay(0)
	c.Network.Heal()
	time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
}

func (h *faultHistory) runFaults(t *testing.T, c *cluster, seed uint64) error {
	h.sections = nil
	h.lastHolder.Store(c.peers[0])
	ctx, cancel := context.WithCancel(t.Context())
	var owners sync.WaitGroup
	for owner := range uint64(faultPeerCount * ownersPerPeer) {
		owners.Go(func() { h.runOwner(ctx, c.peers[owner%faultPeerCount], owner, rand.New(rand.NewPCG(seed, owner+1))) })
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range faultCount {
		c.injectFault(random, []*peer{h.lastHolder.Load(), c.peers[random.IntN(faultPeerCount)]}[random.IntN(4)/3])
	}
	cancel()
	owners.Wait()
	if len(h.sections) < 10 {
		return fmt.Errorf("only %d locks were granted", len(h.sections))
	}
	// A lock or waiter that a live session has left behind would block this request for as long as the peer has another lock.
	for _, p := range c.peers {
		p.startWait(t, otherFile, newFlock(0, filelock.Shared))
	}
	if wait := c.addPeer().startWait(t, file, newRangeLock(0, filelock.Exclusive, 0, 9)); !wait.isDoneWithin(time.Minute) || wait.err != nil {
		return fmt.Errorf("the file stays locked after all owners have finished: %v", c.listKeys("lock"))
	}
	return h.checkExclusion()
}

func TestFencedCommitsNeverInterleaveUnderFaults(t *testing.T) {
	t.Parallel()
	var history faultHistory
	require.NoError(t, findViolation(t, *seedCount, faultPeerCount, history.runFaults))
	t.Logf("%d holders were fenced", history.fencedCount)
	require.Positive(t, history.fencedCount)
}

func TestFaultRunsDetectPlantedFaults(t *testing.T) {
	faults := map[string]func(*pointer.Transaction){
		"commits do not check the session": func(transaction *pointer.Transaction) {
			transaction.RecordWrites = slices.DeleteFunc(transaction.RecordWrites, func(write pointer.RecordWrite) bool { return write.Action == pointer.CheckRecord })
		},
		"renewals revive the session": func(transaction *pointer.Transaction) {
			if write := &transaction.RecordWrites[0]; write.Action == pointer.PutRecord && strings.HasPrefix(write.Key, "lock-session/") {
				write.ExpectedRevision = pointer.AnyRevision
			}
		},
	}
	for name, editTransaction := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var history faultHistory
			err := findViolation(t, maxDetectionSeedCount, faultPeerCount, func(t *testing.T, c *cluster, seed uint64) error {
				c.editTransaction = editTransaction
				return history.runFaults(t, c, seed)
			})
			require.ErrorContains(t, err, "interleave")
			t.Log(err)
		})
	}
}
