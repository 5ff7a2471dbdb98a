package fusechannel

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/process"
)

// A round trip is cheapest when caller and reader take turns on one core, because no other core has to wake. So while
// one thread makes nearly all requests, the reader pins itself to the core on which that thread ran last. The caller's
// own affinity and priority never change.
//
// If another core is idle, the kernel would wake the caller there. It leaves the caller in place if the reader has the
// policy SCHED_IDLE, so the reader takes that policy for the one system call that sends the reply.

const (
	// A request adds one to the score of its thread. The reader follows from minFollowScore on.
	minFollowScore = 8
	maxFollowScore = 24
	// largeTransferPenalty is subtracted for a large READ or WRITE, which should run beside the caller's own copying.
	largeTransferPenalty = 4
	// newReaderPenalty is subtracted when a handler blocks. The next reader's move costs what following saves on that many requests.
	newReaderPenalty = 6
	// unreachableScore delays the next attempt to follow a caller that keeps leaving, or whose core the reader cannot use.
	unreachableScore = -1024

	// Some kernels move the caller on nearly every wake-up, and following then takes several times as long as spinning.
	// Each departure adds departureCost to a debt, and each followed request pays one.
	departureCost    = 32
	maxDepartureDebt = 8 * departureCost

	// slowWaitTime is more than a caller on the reader's core takes between two requests, unless it computes.
	slowWaitTime = 50 * time.Microsecond
	// The reader checks the caller's core after minCheckInterval slow waits in a row, an interval that doubles for as
	// long as they go on and the caller stays, and after maxCheckInterval waits of any length.
	minCheckInterval = 2
	maxCheckInterval = 32

	// maxIdleReplyTime is exceeded if the core has other work, which delays a thread in SCHED_IDLE.
	maxIdleReplyTime = time.Millisecond
)

// follower is what the readers of a Channel know about its caller. It is a heuristic, so they may lose an update.
type follower struct {
	threadID             atomic.Uint32
	score, departureDebt atomic.Int32
	// needsIdlePolicy is set when the caller has left the reader's core, and cleared when that policy has cost time.
	needsIdlePolicy atomic.Bool
	// pinnedRequestID is the last request of the followed thread that a pinned reader has received.
	pinnedRequestID atomic.Uint64
	// idleThreadID is the reader's thread while that may be in SCHED_IDLE, else zero.
	idleThreadID atomic.Int32
}

// recordRequest reports whether the reader should follow, and whether the previous request came from the same thread.
func (f *follower) recordRequest(header *fuse.InHeader) (shouldFollow, isSameThread bool) {
	score := f.score.Load()
	if header.Pid == 0 { // Nobody waits for a RELEASE or FORGET.
		return score >= minFollowScore, false
	}
	switch isSameThread = f.threadID.Swap(header.Pid) == header.Pid; {
	case score < 0:
		score++
	case !isSameThread:
		score = max(score-minFollowScore, 0)
	case getTransferSize(header) >= maxInlineReadBytes:
		score = max(score-largeTransferPenalty, 0)
	default:
		score = min(score+1, maxFollowScore)
	}
	f.score.Store(score)
	return score >= minFollowScore, isSameThread
}

// recordDeparture notes that the caller has left the reader's core, and reports whether following still pays.
func (f *follower) recordDeparture() (shouldFollow bool) {
	f.needsIdlePolicy.Store(true)
	if f.departureDebt.Add(departureCost) <= maxDepartureDebt {
		return true
	}
	f.departureDebt.Store(maxDepartureDebt / 2)
	return false
}

func (f *follower) recordFollowedRequest(requestID uint64) {
	f.pinnedRequestID.Store(requestID)
	f.departureDebt.Store(max(f.departureDebt.Load()-1, 0))
}

func (f *follower) recordNewReader() {
	if score := f.score.Load(); score > 0 {
		f.score.Store(max(score-newReaderPenalty, 0))
	}
}

// getTransferSize returns the size of a READ or WRITE, else zero.
func getTransferSize(header *fuse.InHeader) uint32 {
	switch header.Opcode {
	case opcodeRead:
		return (*fuse.ReadIn)(unsafe.Pointer(header)).Size
	case opcodeWrite:
		return (*fuse.WriteIn)(unsafe.Pointer(header)).Size
	}
	return 0
}

// corePin binds a reader to a thread, and that thread to a core.
type corePin struct {
	isPinned     bool
	core         int
	allowedCores unix.CPUSet // the thread's affinity before it was pinned

	// waitStartTime is when the reader found the queue empty, or zero if it has not since the caller's last request.
	waitStartTime                           time.Time
	waitCount, slowWaitCount, checkInterval int
}

// recordRequest notes the end of any wait, and reports whether the caller may be on another core.
func (p *corePin) recordRequest(now time.Time) (isCheckDue bool) {
	hasWaited := !p.waitStartTime.IsZero()
	if hasWaited {
		p.waitCount++
	}
	if hasWaited && now.Sub(p.waitStartTime) >= slowWaitTime {
		p.slowWaitCount++
	} else {
		p.slowWaitCount, p.checkInterval = 0, minCheckInterval
	}
	p.waitStartTime = time.Time{}
	return !p.isPinned || p.slowWaitCount >= p.checkInterval || p.waitCount >= maxCheckInterval
}

// moveTo reports whether the calling goroutine is now pinned to core.
func (p *corePin) moveTo(core int) bool {
	if !p.isPinned {
		runtime.LockOSThread() // It also keeps Go from cloning other threads from this one.
		if unix.SchedGetaffinity(0, &p.allowedCores) != nil {
			runtime.UnlockOSThread()
			return false
		}
	}
	var cores unix.CPUSet
	cores.Set(core)
	p.isPinned, p.core = true, core
	if !p.allowedCores.IsSet(core) || unix.SchedSetaffinity(0, &cores) != nil {
		p.release()
	}
	return p.isPinned
}

func (p *corePin) release() {
	if p.isPinned {
		_ = unix.SchedSetaffinity(0, &p.allowedCores) // It fails only after a change of the cpuset, which resets the affinity.
		runtime.UnlockOSThread()
		p.isPinned = false
	}
}

// followCaller pins the reader to the core of a lone caller, or releases it.
func (r *reader) followCaller(header *fuse.InHeader) {
	f, pin := &r.follower, &r.pin
	shouldFollow, isSameThread := f.recordRequest(header)
	if !shouldFollow || !canUseIdlePolicy() {
		pin.release()
		return
	}
	if !isSameThread {
		return
	}
	// During a LOOKUP the caller cannot hold the lock of execve, for which reading its core would wait.
	if pin.recordRequest(r.lastRequestTime) && header.Opcode == opcodeLookup {
		r.checkCallerCore(header.Pid)
	}
	if pin.isPinned {
		f.recordFollowedRequest(header.Unique)
	}
}

func (r *reader) checkCallerCore(threadID uint32) {
	pin := &r.pin
	pin.waitCount, pin.slowWaitCount = 0, 0
	core, err := process.ReadCore(threadID)
	if err == nil && pin.isPinned && core == pin.core {
		pin.checkInterval = min(2*pin.checkInterval, maxCheckInterval)
		return
	}
	pin.checkInterval = minCheckInterval
	if err != nil || pin.isPinned && !r.follower.recordDeparture() || !pin.moveTo(core) {
		pin.release()
		r.follower.score.Store(unreachableScore)
	}
}

// writeReply sends the reply to the request with header, from the goroutine that has received it.
func (c *Channel) writeReply(header *fuse.InHeader, parts []unix.Iovec) error {
	f := &c.follower
	c.gate.waitWhileFrozen()
	// If another reader is available, this one has blocked and is about to end.
	if f.pinnedRequestID.Load() != header.Unique || !f.needsIdlePolicy.Load() || c.availableCount.Load() != 0 || c.hasWritersOnBusyCores() {
		return writeDevice(c.device, parts, isBriefReply(header))
	}
	startTime := time.Now()
	if !f.idleThreadID.CompareAndSwap(0, int32(unix.Gettid())) {
		return writeDevice(c.device, parts, isBriefReply(header))
	}
	c.watchdog.postpone(startTime)
	err := writeDeviceWithIdlePolicy(c.device, parts)
	f.idleThreadID.Store(0)
	if time.Since(startTime) > maxIdleReplyTime {
		f.needsIdlePolicy.Store(false)
	}
	return err
}
