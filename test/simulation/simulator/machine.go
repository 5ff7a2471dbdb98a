package main

import (
	"runtime/debug"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/witness"
	"github.com/pumalo/pumalo/internal/rpc"
)

// restartDelay is how long a service manager would wait before it restarts a process that exited.
const restartDelay = time.Second

// machine hosts one ring member or one peer. Its name is also its address.
type machine struct {
	cluster     *cluster
	name        string
	role        rpc.Role
	disk        *disk
	tmpfs       *vfs.MemFS
	clockOffset time.Duration
	isReserved  bool    // by a fault in progress
	isAlwaysOn  bool    // as a witness
	pauseShare  float64 // that a member measures

	process *process          // nil while the machine is down
	store   *blockstore.Store // of a peer's latest process, also after that has been killed
}

// process is one run of a node.
type process struct {
	transport    *transport
	pauseTime    time.Time // zero unless paused
	isTerminated bool
	peer         *peer            // set once a peer has started
	witness      *witness.Service // likewise
	member       *ring.Server     // set once a member has started
}

func (m *machine) String() string { return m.name }

func (m *machine) getWallTime() time.Time { return time.Now().Add(m.clockOffset) }

// startProcess starts the node in the background, unless it is running.
func (m *machine) startProcess() {
	if m.process != nil {
		return
	}
	m.cluster.processCount++
	started := &process{transport: &transport{m.cluster.network.NewEndpoint(m.name, m.role), m.cluster, m.cluster.processCount}}
	m.process, m.disk.hasRefusedWrite = started, false
	trace.recordf(faultLevel, "start %s", m)
	scheduler.setExitHandler(started.transport.processID, m.handleExit)
	go func() {
		scheduler.enterProcess(started.transport.processID)
		runNode := m.startPeer
		if m.role == rpc.RoleRing {
			runNode = m.runMember
		}
		if err := runNode(); err != nil {
			m.restartAfterExit(err)
		}
	}()
}

// handleExit accepts only the exit of a ring member whose full disk has refused a write.
func (m *machine) handleExit(code int) {
	if m.role != rpc.RoleRing || !m.disk.hasRefusedWrite {
		reportViolationf("%s exited with code %d\n%s", m, code, debug.Stack())
	}
	m.restartAfterExit(syscall.ENOSPC)
	select {}
}

// restartAfterExit is called from the process that exits.
func (m *machine) restartAfterExit(cause error) {
	scheduler.enterProcess(simulatorProcess)
	trace.counts["exits"]++
	trace.recordf(faultLevel, "%s exits: %v", m, cause)
	exited := m.process
	exited.terminate()
	time.Sleep(restartDelay)
	if m.process == exited {
		m.process = nil
		m.startProcess()
	}
}

// terminate stops every goroutine of the process where it is, as SIGKILL does.
func (p *process) terminate() {
	scheduler.suspendProcess(p.transport.processID, true)
	requireNoError(p.transport.Close(), "close an endpoint")
	p.isTerminated, p.pauseTime, p.peer = true, time.Time{}, nil
}

// killProcess leaves the process's unsynced writes in the page cache.
func (m *machine) killProcess() {
	if m.process != nil {
		trace.recordf(faultLevel, "kill %s", m)
		m.process.terminate()
		m.process = nil
	}
}

// shutDown acts as SIGTERM, and then as the end of the machine's power.
func (m *machine) shutDown() {
	if running := m.process; running != nil {
		trace.recordf(faultLevel, "stop %s", m)
		scheduler.enterProcess(running.transport.processID)
		if running.member != nil {
			requireNoError(running.member.Shutdown(), "stop "+m.name)
		} else if running.witness != nil {
			running.witness.Withdraw(m.cluster.listAddresses(rpc.RoleRing))
		}
		scheduler.enterProcess(simulatorProcess)
	}
	m.cutPower()
}

func (m *machine) cutPower() {
	m.killProcess()
	m.disk.MemFS, m.tmpfs = m.disk.cloneAfterPowerLoss(), vfs.NewMem()
}

// setPaused acts as SIGSTOP or SIGCONT.
func (m *machine) setPaused(isPaused bool) {
	if m.process == nil || m.process.isTerminated {
		return
	}
	scheduler.suspendProcess(m.process.transport.processID, isPaused)
	if m.process.pauseTime = (time.Time{}); isPaused {
		m.process.pauseTime = time.Now()
	}
}

func (m *machine) getPausedDuration() time.Duration {
	if m.process == nil || m.process.pauseTime.IsZero() {
		return 0
	}
	return time.Since(m.process.pauseTime)
}
