package filelock_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	handOverPeerCount    = 3
	flockWaitersPerPeer  = 6
	handOverFaultCount   = 6
	sessionKeyPrefix     = "lock-session/"
	sessionsPollInterval = 100 * time.Millisecond
)

// handOverHistory records owners that all wait for one exclusive flock lock, so that most grants are local hand-overs.
type handOverHistory struct {
	faultHistory
	peers [handOverPeerCount]atomic.Pointer[peer]
	// pendingExpiryCount is how many of the next holders lose their session just before they unlock. Their peer's clock
	// shows no overdue renewal, as after a suspend.
	pendingExpiryCount atomic.Int64

	// Guarded by mu. The keys are session names.
	holderCounts map[string]int
	releaseTimes map[string]time.Time // when the last call of Unlock began
	expiryTimes  map[string]time.Time // when the observer had seen that the session no longer exists
	violation    error
}

// recordGrant requires that session has no other holder, and had not expired before the lock was requested and free.
func (h *handOverHistory) recordGrant(session string, requestTime time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holderCounts[session]++; h.holderCounts[session] > 1 {
		h.violation = fmt.Errorf("session %s has two holders", session)
	}
	if expiryTime, isExpired := h.expiryTimes[session]; isExpired && (expiryTime.Before(requestTime) || expiryTime.Before(h.releaseTimes[session])) {
		h.violation = fmt.Errorf("a lock was granted in session %s after its expiry", session)
	}
}

func (h *handOverHistory) runWaiter(ctx context.Context, c *cluster, owner uint64, random *rand.Rand) {
	for goroutine.Sleep(ctx, time.Duration(random.Int64N(int64(100*time.Millisecond)))) {
		p, section := h.peers[owner%handOverPeerCount].Load(), criticalSection{lock: newFlock(owner, filelock.Exclusive)}
		// One wait in eight ends within about a second, so that queued requests are also withdrawn.
		waitCtx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(time.Minute)))>>(6*(random.IntN(8)/7)))
		requestTime := time.Now()
		session, err := p.WaitForLock(waitCtx, file, section.lock)
		if cancel(); err != nil {
			continue
		}
		name, _ := session.GetReference()
		h.recordGrant(name, requestTime)
		h.lastHolder.Store(p)
		callCtx, cancel := context.WithTimeout(context.Background(), time.Minute)
		for range 2 {
			if index, err := p.commitFenced(callCtx, session); err == nil {
				section.indexes = append(section.indexes, index)
			}
			time.Sleep(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
		}
		if count := h.pendingExpiryCount.Load(); count > 0 && h.pendingExpiryCount.CompareAndSwap(count, count-1) {
			deletion := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: sessionKeyPrefix + name, ExpectedRevision: pointer.AnyRevision}
			_, err := c.observer.Commit(callCtx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{deletion}})
			assert.NoError(c.t, err)
			time.Sleep(2 * sessionsPollInterval)
		}
		h.mu.Lock()
		h.holderCounts[name]--
		h.releaseTimes[name], h.sections = time.Now(), append(h.sections, section)
		h.mu.Unlock()
		_ = p.Unlock(callCtx, file, section.lock) // It is repeated in the background.
		cancel()
	}
}

func (h *handOverHistory) watchSessions(ctx context.Context, ring pointer.Ring) {
	var previous []pointer.Record
	for goroutine.Sleep(ctx, sessionsPollInterval) {
		current, err := ring.ListRecords(ctx, sessionKeyPrefix, false)
		if err != nil {
			continue
		}
		h.mu.Lock()
		for _, record := range previous {
			if !slices.ContainsFunc(current, func(other pointer.Record) bool { return other.Key == record.Key }) {
				h.expiryTimes[record.Key[len(sessionKeyPrefix):]] = time.Now()
			}
		}
		h.mu.Unlock()
		previous = current
	}
}

func (h *handOverHistory) injectFault(c *cluster, random *rand.Rand) {
	victim := h.lastHolder.Load()
	switch random.IntN(4) {
	case 0: // The peer restarts, after a crash or an orderly stop.
		if random.IntN(2) == 0 {
			_ = victim.endpoint.Close()
		}
		victim.Close()
		for index := range h.peers {
			if h.peers[index].Load() == victim {
				h.peers[index].Store(c.addPeer())
			}
		}
	case 1:
		h.pendingExpiryCount.Add(3)
	default:
		c.injectFault(random, victim)
	}
	time.Sleep(5*time.Second + time.Duration(random.Int64N(int64(filelock.SessionTimeout))))
}

func runHandOverFaults(t *testing.T, c *cluster, seed uint64) error {
	h := &handOverHistory{holderCounts: map[string]int{}, releaseTimes: map[string]time.Time{}, expiryTimes: map[string]time.Time{}}
	h.lastHolder.Store(c.peers[0])
	for index := range h.peers {
		h.peers[index].Store(c.peers[index])
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { h.watchSessions(ctx, c.observer) })
	for owner := range uint64(handOverPeerCount * flockWaitersPerPeer) {
		// A peer's owners arrive together, so that they are adjacent in the queue.
		group.Go(func() {
			time.Sleep(time.Duration(owner%handOverPeerCount) * time.Second)
			h.runWaiter(ctx, c, owner, rand.New(rand.NewPCG(seed, owner+1)))
		})
	}
	time.Sleep(10 * time.Second)
	random := rand.New(rand.NewPCG(seed, 0))
	for range handOverFaultCount {
		h.injectFault(c, random)
	}
	cancel()
	group.Wait()
	if len(h.sections) < 50 {
		return fmt.Errorf("only %d locks were granted", len(h.sections))
	}
	return errors.Join(h.violation, h.checkExclusion())
}

func TestHandOversExcludeOtherHoldersUnderFaults(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, *seedCount, handOverPeerCount, runHandOverFaults))
}

// Only a local hand-over can grant a lock on a read of its session, so this also shows that the runs include such grants.
func TestHandOverRunsDetectAStaleReadOfTheSession(t *testing.T) {
	t.Parallel()
	err := findViolation(t, maxDetectionSeedCount, handOverPeerCount, func(t *testing.T, c *cluster, seed uint64) error {
		var missedExpiries sync.Map // Each reader misses each expiry once.
		c.editReadRecords = func(reader string, records []pointer.Record) {
			if records[0].Revision == 0 {
				if _, wasMissed := missedExpiries.LoadOrStore(reader+records[0].Key, true); !wasMissed {
					records[0].Revision = math.MaxUint32
				}
			}
		}
		return runHandOverFaults(t, c, seed)
	})
	require.ErrorContains(t, err, "after its expiry")
	t.Log(err)
}
