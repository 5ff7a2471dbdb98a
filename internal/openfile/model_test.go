package openfile

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

// The model test interleaves the system calls of random programs (model_programs_test.go) on fake kernels
// (fake_kernel_test.go). After each call, the oracle (model_oracle_test.go) checks what the cluster has committed.

var (
	firstSeed = flag.Int("first-seed", 0, "the first seed of TestModel")
	seedCount = flag.Int("seeds", 36, "the number of seeds of TestModel")
)

const stepsPerSeed = 400

// profile is the population and the faults of one seed.
type profile struct {
	name                               string
	peerCount, userCount, processCount int
	hasScenes, hasFaults, alwaysLocks  bool
	// forbidsRefusals requires that no call fails with ESTALE or EIO, and that no conflict is listed.
	forbidsRefusals bool
}

var profiles = []profile{
	{name: "studio", peerCount: 2, userCount: 2, processCount: 4, hasScenes: true},
	{name: "faults", peerCount: 2, userCount: 2, processCount: 4, hasScenes: true, hasFaults: true},
	{name: "workstation", peerCount: 1, userCount: 2, processCount: 3, hasScenes: true, hasFaults: true},
	{name: "single user", peerCount: 1, userCount: 1, processCount: 3, forbidsRefusals: true},
	{name: "locks", peerCount: 2, userCount: 2, processCount: 4, alwaysLocks: true, forbidsRefusals: true},
	{name: "two editors", peerCount: 2, userCount: 1, processCount: 2, hasScenes: true, hasFaults: true},
}

type model struct {
	*oracle
	t       *testing.T
	random  *rand.Rand
	kernels []*fakeKernel
	threads []*thread

	directory, readOnlyDirectory id.Identity
	names                        []string
	programs                     []func(*thread, string)
	baseLogDirectory             string
	storage                      storageState
	// isEnding makes each thread return after its program.
	isEnding bool
}

// thread runs programs as a coroutine, which yields before each system call.
type thread struct {
	*model
	process *fakeProcess
	id      uint32
	yield   func(struct{}) bool
	resume  func() (struct{}, bool)
}

func TestModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newModel(t, seed).runSteps() })
		})
	}
}

func newModel(t *testing.T, seed int) *model {
	cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3})
	m := &model{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), baseLogDirectory: t.TempDir()}
	// Files are inline, cross that limit, or have several blocks.
	pageSize := chooseOne(m.random, 64, 64, 64, version.MaxInlineSize/2)
	if m.isChosen(3) {
		pageSize = version.BlockSize / 2
	}
	m.directory = createNode(t, cluster.Namespaces[2], "work", namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777}).Identity
	m.readOnlyDirectory = createNode(t, cluster.Namespaces[2], "read-only", namespace.NewNode{Kind: version.KindDirectory, Mode: 0o555}).Identity
	m.oracle = newOracle(t, profiles[seed%len(profiles)], cluster.Namespaces[2], m.directory, pageSize)

	if m.names = []string{"data", "notes", "job.log"}; m.hasScenes {
		m.names = append(m.names, "shot.blend", "set.blend")
	}
	m.programs = choosePrograms(m.random)
	m.random.Shuffle(len(m.names), reflect.Swapper(m.names))
	m.names = m.names[:1+m.random.IntN(2)]
	for index, peer := range cluster.Namespaces[:m.peerCount] {
		peer.Tree.Blocks, peer.Tree.Ring = faultyBlocks{peer.Tree.Blocks, &m.storage}, faultyRing{peer.Tree.Ring, &m.storage}
		m.kernels = append(m.kernels, &fakeKernel{
			ctx: t.Context(), namespace: peer, pageSize: pageSize, onWriteback: m.recordWriteback,
			inodes: map[uint64]*fakeInode{}, processes: map[uint32]*fakeProcess{}, lastID: uint32(index) * 1000,
		})
		m.startTable(m.kernels[index])
	}
	for index := range m.processCount {
		m.startThreads(m.kernels[index%m.peerCount], uint32(1000+m.random.IntN(m.userCount)))
	}
	return m
}

func chooseOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func (m *model) isChosen(percentage int) bool { return m.random.IntN(100) < percentage }

func (m *model) startTable(k *fakeKernel) {
	table, err := New(Config{
		Namespace: k.namespace, Kernel: k, System: k, Logger: slog.New(slog.DiscardHandler),
		BaseLogPath: filepath.Join(m.baseLogDirectory, fmt.Sprint(slices.Index(m.kernels, k))), BootID: "boot",
	})
	require.NoError(m.t, err)
	k.table = table
}

func (k *fakeKernel) addProcess(parent *fakeProcess, uid uint32) *fakeProcess {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lastID++
	added := &fakeProcess{id: k.lastID * threadsPerProcess, kernel: k, parent: parent, credentials: newCredentials(uid)}
	k.processes[added.id] = added
	return added
}

// startThreads starts a process that has no parent.
func (m *model) startThreads(k *fakeKernel, uid uint32) {
	started := k.addProcess(nil, uid)
	for index := uint32(0); index == 0 || (index == 1 && !m.alwaysLocks && m.isChosen(15)); index++ {
		th := &thread{model: m, process: started, id: started.id + index}
		th.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if cause := recover(); cause != nil { // iter.Pull would lose the stack.
					panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
				}
			}()
			for th.yield = yield; !m.isEnding && !started.isKilled; {
				th.runProgram()
			}
		})
		m.threads = append(m.threads, th)
	}
}

func (m *model) runSteps() {
	for th := m.threads[0]; len(m.threads) > 0; {
		if m.isEnding = m.stepIndex >= stepsPerSeed || m.violation != ""; m.isChosen(8) && !m.isEnding {
			m.runEvent()
		}
		if !slices.Contains(m.threads, th) || m.isChosen(35) {
			th = chooseOne(m.random, m.threads...)
		}
		if _, isRunning := th.resume(); !isRunning {
			m.threads = deleteValue(m.threads, th)
		}
		for _, k := range m.kernels {
			for len(k.pendingReleases) > 0 && (m.isChosen(70) || m.isEnding) {
				m.releaseDescription(chooseOne(m.random, k.pendingReleases...))
			}
		}
	}
	m.advanceClock(2 * sweepInterval)
	m.checkEveryWriteIsAccountedFor()
	for _, k := range m.kernels {
		m.checkNoLeak(k)
	}
	if m.violation != "" {
		m.t.Errorf("%s, page size %d:\n%s\nviolation: %s", m.name, m.pageSize, strings.Join(m.trace, "\n"), m.violation)
	}
}

// runEvent changes the environment of the programs.
func (m *model) runEvent() {
	k := chooseOne(m.random, m.kernels...)
	switch choice := m.random.IntN(20); {
	case choice < 2:
		_ = m.runStep(&step{kernel: k}, "forget closed inodes", func() error { k.forgetInodes(); return nil })
	case m.hasFaults && len(m.locks) > 0 && choice < 12:
		k = chooseOne(m.random, m.locks...).holder.kernel
		_ = m.runStep(&step{kernel: k}, "expire the lock session", func() error { return m.expireLockSession(k, m.isChosen(50)) })
	case choice < 13 || !m.hasFaults:
		m.advanceClock(chooseOne(m.random, followInterval, appendDelay+followInterval))
	case choice < 19:
		m.killProcess(chooseOne(m.random, m.threads...))
	default:
		_ = m.runStep(&step{kernel: k}, "stop the peer", k.stopTable)
		m.recordStop(k)
		m.startTable(k)
		_ = m.runStep(&step{kernel: k}, "start the peer", func() error { return m.expireLockSession(k, true) })
	}
}

// runWithStorageFault makes the first commit of run fail, now and then.
func (m *model) runWithStorageFault(run func() error) error {
	if m.hasFaults && m.isChosen(12) {
		fault := chooseOne(m.random, errkind.NoSpace, errkind.Unavailable, errkind.OutcomeUnknown)
		m.extendTrace(" with the fault %q", fault)
		m.storage.nextFault.Store(uint32(fault))
		defer m.storage.nextFault.Store(0)
	}
	return run()
}

func (m *model) advanceClock(duration time.Duration) {
	_ = m.runStep(&step{kernel: m.kernels[0]}, fmt.Sprint("sleep ", duration), func() error {
		return m.kernels[0].send(func() error { time.Sleep(duration); return nil })
	})
}

// killProcess kills the process that th is running, which may be a child.
func (m *model) killProcess(th *thread) {
	killed := th.process
	if killed.isKilled {
		return
	}
	_ = m.runStep(&step{kernel: killed.kernel, process: killed}, "receive SIGKILL", func() error {
		killed.isKilled = true
		for _, d := range killed.descriptors {
			if !d.isOrphaned && slices.Contains(d.inode.mappings, d) {
				killed.kernel.writeBack(d.inode, 0)
			}
		}
		return nil
	})
	m.exitProcess(killed)
	if killed.parent == nil {
		m.startThreads(killed.kernel, killed.credentials.UID)
	}
}

func (m *model) exitProcess(exited *fakeProcess) {
	for len(exited.descriptors) > 0 {
		_ = m.closeDescriptor(exited, exited.id, exited.descriptors[0])
	}
	exited.kernel.mu.Lock()
	defer exited.kernel.mu.Unlock()
	delete(exited.kernel.processes, exited.id)
}

// expireLockSession removes the record of the peer's session. Unless isNoticed, only the ring knows of that.
func (m *model) expireLockSession(k *fakeKernel, isNoticed bool) error {
	m.recordSessionLoss(k)
	return k.send(func() error {
		identity, lock := id.NewIdentity(), filelock.Lock{Type: filelock.Exclusive}
		session, err := k.namespace.Locks.TryLock(k.ctx, identity, lock)
		if err != nil {
			return err
		}
		if err := k.namespace.Locks.Unlock(k.ctx, identity, lock); err != nil {
			return err
		}
		name, _ := session.GetReference()
		write := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: "lock-session/" + name, ExpectedRevision: pointer.AnyRevision}
		if _, err = k.namespace.Tree.Ring.Commit(k.ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}}); isNoticed {
			session.MarkLost()
		}
		return err
	})
}

func (m *model) checkNoLeak(k *fakeKernel) {
	k.mu.Lock()
	k.forgetInodes()
	clear(k.processes)
	k.mu.Unlock()
	time.Sleep(retryLifetime + sweepInterval)
	require.NoError(m.t, k.table.Stop(context.Background()))
	synctest.Wait()
	t := k.table
	for resource, count := range map[string]int{
		"file groups": len(t.groups), "append bytes": t.appendBytes, "processes": len(t.processes.byID), "open retries": len(t.retries),
		"ranges": int(t.rangeCount.Load()), "deferred creates": len(t.deferredCreates), "polled files": len(t.polledFiles), "uploads": int(m.storage.openUploadCount.Load()),
		"pinned versions": reflect.ValueOf(k.namespace).Elem().FieldByName("openVersions").FieldByName("versions").Len(),
	} {
		if count != 0 {
			m.reportViolation("leak", "%d %s are left", count, resource)
		}
	}
}
