// Package taskstats measures the calls of tasks for `pumalo run --stats`, and attributes them to the sources of their blocks.
// While nothing is recorded, a call or a load pays one atomic load. See journal/task-statistics.md.
package taskstats

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// maxRecordingsPerUser bounds the memory of a Registry, and its work for each load.
const maxRecordingsPerUser = 64

// Registry has the recordings of one peer. It is safe for concurrent use. The zero value is ready, and a nil one is never active.
type Registry struct {
	mu sync.Mutex // serializes the changes of recordings
	// recordings is nil or has at least one element. The slice is immutable.
	recordings atomic.Pointer[[]*Recording]
}

// IsActive reports whether any task is being recorded.
func (r *Registry) IsActive() bool { return r != nil && r.recordings.Load() != nil }

func (r *Registry) listRecordings() []*Recording {
	if r != nil {
		if recordings := r.recordings.Load(); recordings != nil {
			return *recordings
		}
	}
	return nil
}

// StartRecording records the calls that the descendants of processID make as uid, until StopRecording.
func (r *Registry) StartRecording(uid, processID uint32) (*Recording, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	recordings, userCount := r.listRecordings(), 0
	for _, recording := range recordings {
		if recording.uid == uid {
			userCount++
		}
	}
	if userCount >= maxRecordingsPerUser {
		return nil, errkind.Overloaded.Errorf("uid %d has %d tasks with --stats, which is the limit", uid, userCount)
	}
	recording := newRecording(uid, processID)
	recordings = append(slices.Clone(recordings), recording)
	r.recordings.Store(&recordings)
	return recording, nil
}

// StopRecording ends a result of StartRecording.
func (r *Registry) StopRecording(stopped *Recording) {
	r.mu.Lock()
	defer r.mu.Unlock()
	recordings := slices.DeleteFunc(slices.Clone(r.listRecordings()), func(other *Recording) bool { return other == stopped })
	if len(recordings) == 0 {
		r.recordings.Store(nil)
	} else {
		r.recordings.Store(&recordings)
	}
}

// RecordLoad notes that the peer has loaded a block from source, for whichever reader. It must precede the block's first use.
func (r *Registry) RecordLoad(hash id.Hash, source Source) {
	for _, recording := range r.listRecordings() {
		recording.recordLoad(hash, source)
	}
}

// BeginCall returns the Call of a process on view, or nil if no recording includes that process. view is any comparable value.
func (r *Registry) BeginCall(view any, uid, processID uint32) *Call {
	return r.newCall(false, func(recording *Recording) bool { return recording.uid == uid && recording.admitCall(view, processID) })
}

// BeginFill returns the Call of a prediction that fills the kernel's caches of view, or nil if no recorded task has used view.
func (r *Registry) BeginFill(view any) *Call {
	return r.newCall(true, func(recording *Recording) bool { return recording.hasUsedView(view) })
}

func (r *Registry) newCall(isFill bool, matches func(*Recording) bool) *Call {
	var recordings []*Recording
	for _, recording := range r.listRecordings() {
		if matches(recording) {
			recordings = append(recordings, recording)
		}
	}
	if recordings == nil {
		return nil
	}
	return &Call{recordings: recordings, isFill: isFill}
}

// CallKey is the context key of a *Call.
type CallKey struct{}

// FindCall returns the Call to which ctx belongs, or nil.
func (r *Registry) FindCall(ctx context.Context) *Call {
	if !r.IsActive() {
		return nil
	}
	call, _ := ctx.Value(CallKey{}).(*Call)
	return call
}
