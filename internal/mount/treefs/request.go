package treefs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/taskstats"
)

const (
	// InterruptPollInterval is how often a waiting request checks whether its caller is being terminated.
	InterruptPollInterval = 200 * time.Millisecond
	// ThreadLifetime is how long the process ID and groups of a thread are reused.
	ThreadLifetime = time.Second
	// MaxCachedThreads bounds each table that is indexed by thread.
	MaxCachedThreads = 8192
)

// Request is one FUSE request, and its context. Most requests never wait, so timers start only when Done is called.
type Request[State any] struct {
	fs        *FileSystem[State]
	ID        uint64 // the kernel's
	Inode     *nodes.Inode[State]
	Operation string
	Caller    fuse.Caller // Pid is a thread ID, or zero outside the daemon's PID namespace
	deadline  time.Time
	// interrupt is closed when the caller receives any signal. Programs do not expect EINTR from a file system, so
	// only a terminating signal cancels the request.
	interrupt <-chan struct{}
	// IsClose limits that to a fatal signal, because the caller cannot repeat a close.
	IsClose      bool
	OutagePolicy pointer.OutagePolicy
	// Statistics is nil unless `pumalo run --stats` records the request.
	Statistics *taskstats.Call
	// IsDetached is set once the kernel no longer waits for the request.
	IsDetached atomic.Bool
	thread     atomic.Pointer[Thread] // nil before the first GetThread

	mu            sync.Mutex
	waiting       context.Context
	cancelWaiting context.CancelFunc
	pollTimer     *time.Timer
	isFinished    bool
}

// Deadline implements context.Context.
func (r *Request[State]) Deadline() (time.Time, bool) { return r.deadline, true }

// Done implements context.Context.
func (r *Request[State]) Done() <-chan struct{} { return r.startWaiting().Done() }

// Err implements context.Context.
func (r *Request[State]) Err() error {
	r.mu.Lock()
	isRunning := r.waiting == nil && !r.isFinished
	r.mu.Unlock()
	if isRunning && time.Until(r.deadline) > 0 {
		return nil
	}
	return r.startWaiting().Err()
}

// Value also lets package context attach derived contexts without a goroutine.
func (r *Request[State]) Value(key any) any {
	switch key {
	case lease.KernelRequestKey{}:
		if r.IsDetached.Load() {
			return nil
		}
		return true
	case pointer.OutagePolicyKey{}:
		return r.OutagePolicy
	case taskstats.CallKey{}:
		return r.Statistics
	}
	return r.startWaiting().Value(key)
}

func (r *Request[State]) startWaiting() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting, r.cancelWaiting = context.WithDeadline(r.fs.Lifetime, r.deadline)
		if r.isFinished {
			r.cancelWaiting()
		} else {
			r.fs.Kernel.EnsureReaderFor(r.ID)
			r.pollTimer = time.AfterFunc(InterruptPollInterval, r.pollInterrupt)
		}
	}
	return r.waiting
}

func (r *Request[State]) isInterrupted() bool {
	select {
	case <-r.interrupt:
		return true
	default:
		return false
	}
}

func (r *Request[State]) pollInterrupt() {
	if r.isInterrupted() {
		if status, _ := process.ReadStatus(r.Caller.Pid); status.IsKilled || status.IsTerminating && !r.IsClose {
			r.cancelWaiting()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting.Err() == nil {
		r.pollTimer.Reset(InterruptPollInterval)
	}
}

// Finish ends the context.
func (r *Request[State]) Finish() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFinished = true
	if r.waiting != nil {
		r.cancelWaiting()
		r.pollTimer.Stop()
	}
}

// Thread is what /proc said about a calling thread.
type Thread struct {
	ProcessID, ProcessGroupID uint32 // zero if unknown
	Credentials               namespace.Credentials
	IsSMBServer               bool
	readTime                  time.Time
}

// GetThread describes the caller.
func (r *Request[State]) GetThread() *Thread {
	if r.thread.Load() == nil {
		r.thread.Store(r.loadThread())
	}
	return r.thread.Load()
}

func (r *Request[State]) loadThread() *Thread {
	fs := r.fs
	if known, isCached := fs.threads.GetIfPresent(r.Caller); isCached && time.Since(known.readTime) < ThreadLifetime {
		return known
	}
	status, _ := process.ReadStatus(r.Caller.Pid) // An unknown thread has no supplementary groups.
	current := &Thread{
		ProcessID: status.ProcessID, ProcessGroupID: status.ProcessGroupID, IsSMBServer: status.IsSMBServer, readTime: time.Now(),
		Credentials: *namespace.NewCredentials(r.Caller.Uid, r.Caller.Gid, status.Groups),
	}
	fs.threads.Set(r.Caller, current)
	return current
}

// GetCredentials returns those of the caller.
func (r *Request[State]) GetCredentials() *namespace.Credentials { return &r.GetThread().Credentials }

// GetStartTime returns when the request arrived.
func (r *Request[State]) GetStartTime() time.Time { return r.deadline.Add(-r.fs.Timeout) }

// Cancel ends the request's waits.
func (r *Request[State]) Cancel() {
	r.startWaiting()
	r.cancelWaiting()
}

// CopyTo initializes copied for work that can outlive r. No signal interrupts that.
func (r *Request[State]) CopyTo(copied *Request[State]) {
	copied.fs, copied.Inode, copied.Operation, copied.Caller = r.fs, r.Inode, r.Operation, r.Caller
	copied.ID, copied.deadline, copied.OutagePolicy = r.ID, r.deadline, r.OutagePolicy
}
