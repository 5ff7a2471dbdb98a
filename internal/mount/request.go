package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
)

const (
	// interruptPollInterval is how often a waiting request checks whether its caller is being terminated.
	interruptPollInterval = 200 * time.Millisecond
	// threadLifetime is how long the process ID and groups of a thread are reused.
	threadLifetime   = time.Second
	maxCachedThreads = 8192
)

// request is one FUSE request, and its context. Most requests never wait, so timers start only when Done is called.
type request struct {
	fs        *fileSystem
	inode     *inode
	operation string
	caller    fuse.Caller // Pid is a thread ID, or zero outside the daemon's PID namespace
	deadline  time.Time
	// interrupt is closed when the caller receives any signal. Programs do not expect EINTR from a file system, so
	// only a terminating signal cancels the request.
	interrupt <-chan struct{}
	// isClose limits that to a fatal signal, because the caller cannot repeat a close.
	isClose          bool
	outagePolicy     pointer.OutagePolicy
	changesDirectory bool
	// systemCall is read for a lookup that moves a directory. isLastAttempt reports that the kernel will not repeat it.
	systemCall    string
	isLastAttempt bool
	// isDetached is set once the kernel no longer waits for the request.
	isDetached atomic.Bool

	mu            sync.Mutex
	waiting       context.Context
	cancelWaiting context.CancelFunc
	pollTimer     *time.Timer
	isFinished    bool
}

func (r *request) Deadline() (time.Time, bool) { return r.deadline, true }

func (r *request) Done() <-chan struct{} { return r.startWaiting().Done() }

func (r *request) Err() error {
	r.mu.Lock()
	isRunning := r.waiting == nil && !r.isFinished
	r.mu.Unlock()
	if isRunning && time.Until(r.deadline) > 0 {
		return nil
	}
	return r.startWaiting().Err()
}

// Value also lets package context attach derived contexts without a goroutine.
func (r *request) Value(key any) any {
	switch key {
	case lease.KernelRequestKey{}:
		if r.isDetached.Load() {
			return nil
		}
		return true
	case pointer.OutagePolicyKey{}:
		return r.outagePolicy
	}
	return r.startWaiting().Value(key)
}

func (r *request) startWaiting() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting, r.cancelWaiting = context.WithDeadline(r.fs.lifetime, r.deadline)
		if r.isFinished {
			r.cancelWaiting()
		} else {
			r.fs.kernel.EnsureReader()
			r.pollTimer = time.AfterFunc(interruptPollInterval, r.pollInterrupt)
		}
	}
	return r.waiting
}

func (r *request) isInterrupted() bool {
	select {
	case <-r.interrupt:
		return true
	default:
		return false
	}
}

func (r *request) pollInterrupt() {
	if r.isInterrupted() {
		if status, _ := process.ReadStatus(r.caller.Pid); status.IsKilled || status.IsTerminating && !r.isClose {
			r.cancelWaiting()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting.Err() == nil {
		r.pollTimer.Reset(interruptPollInterval)
	}
}

func (r *request) finish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinished = true
	if r.waiting != nil {
		r.cancelWaiting()
		r.pollTimer.Stop()
	}
}

// thread is what /proc said about a calling thread.
type thread struct {
	processID   uint32 // zero if unknown
	credentials namespace.Credentials
	readTime    time.Time
}

func (r *request) getThread() *thread {
	fs := r.fs
	if known, isCached := fs.threads.GetIfPresent(r.caller); isCached && time.Since(known.readTime) < threadLifetime {
		return known
	}
	status, _ := process.ReadStatus(r.caller.Pid) // An unknown thread has no supplementary groups.
	current := &thread{
		processID: status.ProcessID, readTime: time.Now(),
		credentials: *namespace.NewCredentials(r.caller.Uid, r.caller.Gid, status.Groups),
	}
	fs.threads.Set(r.caller, current)
	return current
}

// isRemovingTree reports that the caller unlinks name through a descriptor of its directory, as shutil.rmtree and its like do.
// Editors unlink a path.
func (r *request) isRemovingTree(name string) bool {
	paths := process.ReadPathCall(r.caller.Pid, process.ReadSystemCall(r.caller.Pid)).Paths
	return len(paths) == 1 && paths[0].Text == name && paths[0].HasDescriptor
}

func (r *request) getCredentials() *namespace.Credentials { return &r.getThread().credentials }

func (r *request) getCaller() openfile.Caller {
	caller := r.getThread()
	return openfile.Caller{ThreadID: r.caller.Pid, ProcessID: caller.processID, Credentials: &caller.credentials}
}
