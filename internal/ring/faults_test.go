package ring_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

var seedCount = flag.Uint64("ring.seeds", 12, "number of random fault schedules")

// registerCall is a read of a pointer if next is zero, and a swap otherwise.
type registerCall struct {
	expected, next, read id.Version
	outcome              errkind.Kind
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{id.Version{}} },
	Step: func(state, input, _ any) (successors []any) {
		switch call := input.(registerCall); {
		case call.next.IsZero() && call.read == state, call.outcome == errkind.Stale && call.expected != state:
			return []any{state}
		case call.outcome == errkind.OutcomeUnknown && call.expected == state:
			return []any{state, call.next}
		case call.outcome == errkind.OutcomeUnknown:
			return []any{state}
		case !call.next.IsZero() && call.outcome == errkind.None && call.expected == state:
			return []any{call.next}
		}
		return nil
	},
}).ToModel()

// registerHistory records the calls of several clients on one identity.
type registerHistory struct {
	clock      atomic.Int64
	mutex      sync.Mutex
	operations []porcupine.Operation
}

// record leaves out calls that failed without effect, so that the check fails if one had an effect after all.
func (h *registerHistory) record(startTime int64, call registerCall) {
	if call.outcome == errkind.None || !call.next.IsZero() && (call.outcome == errkind.Stale || call.outcome == errkind.OutcomeUnknown) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.operations = append(h.operations, porcupine.Operation{Input: call, Call: startTime, Return: h.clock.Add(1)})
	}
}

// isLinearizable needs a history that ends with a successful read.
func (h *registerHistory) isLinearizable() bool {
	isObserved := map[id.Version]bool{}
	for _, operation := range h.operations {
		isObserved[operation.Input.(registerCall).read] = true
	}
	var operations []porcupine.Operation
	for _, operation := range h.operations {
		// Versions are unique and each swap follows a read, so a swap whose version nobody read was not applied.
		if call := operation.Input.(registerCall); call.outcome == errkind.OutcomeUnknown {
			if operation.Return = math.MaxInt64; !isObserved[call.next] {
				continue
			}
		}
		operations = append(operations, operation)
	}
	return porcupine.CheckOperations(registerModel, operations)
}

func (h *registerHistory) readVersion(ctx context.Context, client *ringclient.Client, identity id.Identity) (id.Version, error) {
	startTime := h.clock.Add(1)
	pointers, _, err := client.ReadLeased(ctx, []id.Identity{identity})
	if err != nil {
		return id.Version{}, err
	}
	h.record(startTime, registerCall{read: pointers[0].Version})
	return pointers[0].Version, nil
}

func (h *registerHistory) runClient(ctx context.Context, client *ringclient.Client, identity id.Identity) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(100 * time.Millisecond)) {
		ctx, cancel := context.WithTimeout(ctx, rand.N(2*time.Second))
		if current, err := h.readVersion(ctx, client, identity); err == nil {
			startTime := h.clock.Add(1)
			transaction := newSwap(identity, 0, uint64(startTime))
			transaction.Swaps[0].Expected = current
			_, err := client.Commit(ctx, transaction)
			h.record(startTime, registerCall{expected: current, next: transaction.Swaps[0].New, outcome: errkind.Of(err)})
		}
		cancel()
	}
}

func (h *registerHistory) runLeasedReader(ctx context.Context, client *ringclient.Client, identity id.Identity) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(40 * time.Millisecond)) {
		_, _ = h.readVersion(ctx, client, identity)
	}
}

func TestCheckerRejectsAStaleRead(t *testing.T) {
	var history registerHistory
	history.record(history.clock.Add(1), registerCall{next: newVersion(1)})
	require.True(t, history.isLinearizable())
	history.record(history.clock.Add(1), registerCall{})
	require.False(t, history.isLinearizable())
}

// injectFault damages only victim's disk, so that a majority of the disks stays intact.
func (f *fixture) injectFault(random *rand.Rand, victim *ringtest.Member, oldDisk *vfs.MemFS) {
	member, other := f.Members[random.IntN(len(f.Members))], f.Members[random.IntN(len(f.Members))]
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random}
	switch random.IntN(12) {
	case 0:
		member.Kill()
	case 1:
		member.CutPower(crash)
	case 2:
		for _, member := range f.Members {
			member.CutPower(crash)
		}
	case 3:
		if victim.Kill(); random.IntN(2) == 0 {
			victim.CutPower(crash)
		}
		victim.Disk = []*vfs.MemFS{vfs.NewCrashableMem(), oldDisk.CrashClone(vfs.CrashCloneCfg{})}[random.IntN(2)]
		victim.Start()
	case 4:
		f.partition(member.Name, other.Name, clientAddress)
	case 5:
		f.Network.SetReachable(member.Name, other.Name, false)
	case 6:
		member.ClockOffset.Store(random.Int64N(int64(48*time.Hour)) - int64(24*time.Hour))
	case 7:
		member.Endpoint.SetDelay(time.Duration(random.Int64N(int64(time.Second))))
	default:
		f.repairEverything()
	}
}

func (f *fixture) repairEverything() {
	f.Network.Heal()
	for _, member := range f.Members {
		member.Start()
		member.Endpoint.SetDelay(0)
	}
}

func TestRandomFaultsKeepPointersLinearizable(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithRing(t, ringtest.Options{MemberCount: 3 + int(seed%3), Retention: 5 * time.Second}, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				f.Network.SetConditions(simnet.Conditions{MaximumDelay: 10 * time.Millisecond, LossProbability: 0.005 * float64(seed%2)})
				var history registerHistory
				var callers sync.WaitGroup
				ctx, stopCallers := context.WithCancel(f.t.Context())
				defer callers.Wait()
				defer stopCallers()
				for _, client := range []*ringclient.Client{f.client, f.client, f.client, f.client, f.NewClient(nil), f.NewClient(nil)} {
					callers.Go(func() { history.runClient(ctx, client, f.identity) })
				}
				callers.Go(func() { history.runLeasedReader(ctx, f.client, f.identity) })
				for range 3 {
					victim := f.Members[random.IntN(len(f.Members))]
					oldDisk := victim.Disk.CrashClone(vfs.CrashCloneCfg{})
					for range 15 {
						f.injectFault(random, victim, oldDisk)
						time.Sleep(time.Millisecond << random.IntN(13))
					}
					f.repairEverything()
					f.waitUntilHealthy(len(f.Members))
				}
				stopCallers()
				callers.Wait()
				f.waitUntilHealthy(len(f.Members))
				version, err := history.readVersion(f.newContext(), f.client, f.identity)
				require.NoError(f.t, err)
				require.NotZero(f.t, version)
				require.True(f.t, history.isLinearizable())
			})
		})
	}
}

func TestMemberReopensItsStateOnAFullDisk(t *testing.T) {
	var isFull atomic.Bool
	fillDisk := func(_ *ringtest.Member, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
			if isFull.Load() && isWrite && (strings.Contains(operation.Path, "MANIFEST") || strings.Contains(operation.Path, "/log/")) {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	runWithRing(t, ringtest.Options{MemberCount: 1, WrapFS: fillDisk}, func(f *fixture) {
		f.incrementCounter()
		isFull.Store(true)
		time.Sleep(10 * time.Second) // An idle leader appends to its log, too.
		require.Contains(f.t, f.waitForMemberState(f.Members[0], ringpb.StateStarting).Problem, "no space")
		isFull.Store(false)
		f.waitUntilHealthy(1)
		f.incrementCounter()
	})
}

func TestMemberOutlastsAFullDiskDuringAManifestWrite(t *testing.T) {
	var isFull atomic.Bool
	fillDisk := func(_ *ringtest.Member, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	runWithRing(t, ringtest.Options{MemberCount: 1, WrapFS: fillDisk}, func(f *fixture) {
		f.incrementCounter()
		isFull.Store(true)
		_, err := f.client.Backup(f.newContext(), io.Discard) // flushes the state
		require.Error(f.t, err)
		time.Sleep(10 * time.Second)
		require.Contains(f.t, f.waitForMemberState(f.Members[0], ringpb.StateStarting).Problem, "no space")
		isFull.Store(false)
		f.waitUntilHealthy(1)
		f.incrementCounter()
	})
}
