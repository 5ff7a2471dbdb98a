package profile

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/spinmutex"
	"github.com/pumalo/pumalo/internal/tree"
)

// Nothing tells a peer which directory is a shot, or where a task begins. So it asks for the profiles of the first
// directories that a process enters, and records under the deepest directory that has most of the recent files.

const (
	// traceIdleTimeout ends a trace that has had fewer than minActiveNameCount new names for this long. So a process which
	// goes on to use an occasional file still reports its load, and those files are no part of the next.
	traceIdleTimeout   = 1500 * time.Millisecond
	minActiveNameCount = 8
	sweepInterval      = 250 * time.Millisecond
	maxTraceCount      = 256

	// A directory is chosen once it has three quarters of the last anchorWindow files, and half of those were not predicted.
	anchorWindow   = 48
	anchorInterval = 8
	// Those files must be of one burst, unless the trace has no session after maxUnanchoredFileCount.
	maxUnanchoredFileCount = 4 * anchorWindow
	maxSessions            = 4
	// queriesPerSession bounds the directories for which a trace asks, in each burst and after each new session.
	queriesPerSession = 16

	// A task is a scan while it has read nothing, or has looked up minScannedFileCount files larger than maxHeaderBytes, and read beyond that in none.
	minScannedFileCount = 4
	maxHeaderBytes      = 128 << 10
	// maxUnreadAccessCount bounds the trace of a task that has read nothing.
	maxUnreadAccessCount = 8192
)

// RecorderConfig describes the mount whose accesses a Recorder sees.
type RecorderConfig struct {
	// Predictor is the mount's. It proposes the listed ranges, and has the budget of each task.
	Predictor *readahead.Predictor
	// GetIndex returns the commit index of a pinned tree. It is nil for the current tree, whose kernel hides no lookup.
	GetIndex func() id.CommitIndex
	// OnPrefetch, if not nil, is called with accesses whose roots are cached and whose ranges are on their way. Their
	// identities are those that the names had a moment ago. Calls may be concurrent.
	OnPrefetch func([]Access)
}

// Recorder follows the tasks on one mount. It is safe for concurrent use.
type Recorder struct {
	RecorderConfig
	service *Service

	mu spinmutex.Mutex
	// traces is nil while no sweep is running.
	traces map[uint32]*trace
	// files has the latest access of each file, to which its reads belong.
	files map[id.Identity]*tracedAccess
}

// trace is the distinct names that one task has used, in order. It is guarded by Recorder.mu.
type trace struct {
	groupID  uint32
	accesses []*tracedAccess
	byPath   map[string]*tracedAccess
	files    []*tracedAccess
	// firstIndexes has the index of the first access at or below each directory.
	firstIndexes map[string]int
	predictions  map[string]prediction
	sessions     []*session
	queryBudget  int
	lastNewTime  time.Time
	isEnded      bool
	// activeAccessCount is the number of accesses when they last moved lastNewTime.
	activeAccessCount int
	// The last burst has had an access at burstTime. It begins at these indexes of accesses and files.
	burstTime                  time.Time
	burstIndex, burstFileIndex int
	// writtenDirectories have files that the task has opened for writing.
	writtenDirectories map[string]bool
	// largeFileCount files are larger than maxHeaderBytes.
	largeFileCount    int
	hasReadPastHeader bool
	// hasRead is set from the start in a pinned tree, whose filler hides reads.
	hasRead bool
}

// isScan reports a task such as find, du or file. Its votes would remove the ranges of right profiles, and add other shots to them.
func (t *trace) isScan() bool {
	return !t.hasRead || t.largeFileCount >= minScannedFileCount && !t.hasReadPastHeader
}

// isOutput reports a directory that the task writes to, or a name in one that it has not read. Later tasks must not lease those.
func (t *trace) isOutput(access *tracedAccess) bool {
	directory, _ := splitPath(access.Path)
	if access.IsDirectory {
		directory = access.Path
	}
	return t.writtenDirectories[directory] && access.readBytes == 0
}

// extendBurst records a new name or a read. A burst that follows a gap and starts a session is another load.
func (t *trace) extendBurst(now time.Time) {
	if now.Sub(t.burstTime) >= readahead.LoadGap {
		t.burstIndex, t.burstFileIndex, t.queryBudget = len(t.accesses), len(t.files), queriesPerSession
		for _, s := range t.sessions {
			s.liveEndIndex = min(s.liveEndIndex, t.burstIndex)
		}
	}
	t.burstTime = now
}

// listAnchorWindow returns the last anchorWindow files that are no output, or nil if there are too few.
func (t *trace) listAnchorWindow() (window []*tracedAccess) {
	firstIndex := max(t.burstFileIndex, len(t.files)-2*anchorWindow)
	if len(t.sessions) == 0 && len(t.files) >= maxUnanchoredFileCount {
		firstIndex = len(t.files) - 2*anchorWindow
	}
	for _, access := range slices.Backward(t.files[firstIndex:]) {
		if t.isOutput(access) {
			continue
		}
		if window = append(window, access); len(window) == anchorWindow {
			return window
		}
	}
	return nil
}

// prediction is a name that the profile of a session lists.
type prediction struct {
	*session
	// identity is what the name was for a task that has ended, or zero.
	identity id.Identity
}

type tracedAccess struct {
	Access
	trace           *trace
	size, readBytes int64
	wasPredicted    bool
	// changeCount counts the ranges that were added.
	changeCount int
}

// NewRecorder returns a Recorder for one mount.
func (s *Service) NewRecorder(config RecorderConfig) *Recorder {
	return &Recorder{RecorderConfig: config, service: s, files: map[id.Identity]*tracedAccess{}}
}

// RecordLookup records that a task has found node, which may not exist, under path. groupID is that of its readahead.TaskKey.
func (r *Recorder) RecordLookup(taskID, groupID uint32, path string, node tree.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.findTraceLocked(taskID, groupID)
	if t == nil || t.byPath[path] != nil || len(t.accesses) >= maxAccessCount || len(path) > maxPathLength {
		return
	}
	if !t.hasRead && len(t.accesses) >= maxUnreadAccessCount {
		t.lastNewTime = time.Now()
		return
	}
	access, now := &tracedAccess{Access: Access{Path: path, IsDirectory: node.IsDirectory()}, trace: t}, time.Now()
	t.extendBurst(now)
	if predictor := t.predictions[path].session; predictor != nil {
		access.wasPredicted = true
		predictor.recordHitLocked()
		r.service.predictedLookups.Inc()
	} else {
		for _, s := range t.sessions {
			s.recordMissLocked(path)
		}
	}
	directory, _ := splitPath(path)
	if access.IsDirectory {
		directory = path
	}
	r.enterDirectoryLocked(t, directory)
	if t.accesses, t.byPath[path] = append(t.accesses, access), access; len(t.accesses) >= t.activeAccessCount+minActiveNameCount {
		t.lastNewTime, t.activeAccessCount = now, len(t.accesses)
	}
	if !node.Exists() {
		return
	}
	if access.Identity = node.Identity; !access.IsDirectory {
		r.files[node.Identity], t.files, access.size = access, append(t.files, access), node.Root.Content.Size
		if access.size > maxHeaderBytes && r.GetIndex == nil { // The filler of a pinned tree hides reads.
			t.largeFileCount++
		}
		if len(t.files) >= anchorWindow && len(t.files)%anchorInterval == 0 {
			r.chooseAnchorLocked(t)
		}
	}
}

// RecordRead records that the kernel has read a range of a file.
func (r *Recorder) RecordRead(file id.Identity, offset, length int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	access, start := r.files[file], offset/pageSize*pageSize
	if access == nil || offset >= maxOffset {
		return
	}
	t, now := access.trace, time.Now()
	t.extendBurst(now)
	t.hasRead, t.hasReadPastHeader = true, t.hasReadPastHeader || offset+length > maxHeaderBytes
	if access.readBytes += max(min(length, access.size-offset), 0); access.size > minWholeFileSize {
		t.lastNewTime = now // A large file may take longer than traceIdleTimeout.
	}
	if access.IsWhole {
		return
	}
	if access.size > minWholeFileSize && 8*access.readBytes >= 7*access.size {
		access.IsWhole, access.Ranges = true, nil
		access.changeCount++
	} else if access.addRange(Range{Offset: start, Length: (offset + length - start + pageSize - 1) / pageSize * pageSize}) {
		access.changeCount++
	}
}

// RecordWrite records that a task has opened the file at path for writing.
func (r *Recorder) RecordWrite(taskID uint32, path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t := r.traces[taskID]; t != nil && len(t.writtenDirectories) < maxAccessCount {
		directory, _ := splitPath(path)
		t.writtenDirectories[directory] = true
	}
}

func (r *Recorder) findTraceLocked(taskID, groupID uint32) *trace {
	t := r.traces[taskID]
	if t == nil && len(r.traces) < maxTraceCount {
		if r.traces == nil {
			r.traces = map[uint32]*trace{}
			go r.sweepTraces()
		}
		t = &trace{
			groupID: groupID, byPath: map[string]*tracedAccess{}, firstIndexes: map[string]int{"": 0}, predictions: map[string]prediction{},
			writtenDirectories: map[string]bool{}, lastNewTime: time.Now(), hasRead: r.GetIndex != nil,
		}
		r.traces[taskID] = t
	}
	return t
}

// enterDirectoryLocked asks for the profiles of directory and its ancestors, as far as they are new to the trace.
func (r *Recorder) enterDirectoryLocked(t *trace, directory string) {
	for ; ; directory, _ = splitPath(directory) {
		if _, isKnown := t.firstIndexes[directory]; isKnown {
			return
		}
		t.firstIndexes[directory] = len(t.accesses)
		if t.queryBudget > 0 && t.predictions[directory].identity.IsZero() && !t.isRecordingFirstLoad(directory) {
			t.queryBudget--
			go r.queryProfile(t, directory)
		}
	}
}

// isRecordingFirstLoad reports whether a directory at or above path has a session whose profile is still being made.
func (t *trace) isRecordingFirstLoad(path string) bool {
	return slices.ContainsFunc(t.sessions, func(s *session) bool { return !s.isEstablished && isWithin(path, s.directory) })
}

func (r *Recorder) queryProfile(t *trace, directory string) {
	if !r.service.shouldQuery(directory) {
		return
	}
	first, at, err := r.service.findProfile(directory)
	if err != nil || len(first.accesses) == 0 {
		r.service.recordAbsence(directory)
		return
	}
	r.mu.Lock()
	s := r.addSessionLocked(t, at)
	r.mu.Unlock()
	if s != nil {
		s.run(first)
	}
}

func (r *Recorder) chooseAnchorLocked(t *trace) {
	counts, predictedCount := map[string]int{}, 0
	window := t.listAnchorWindow()
	for _, access := range window {
		if access.wasPredicted {
			predictedCount++
		}
	}
	if window == nil || 2*predictedCount > anchorWindow {
		return
	}
	anchor := ""
	for _, access := range window {
		for directory, _ := splitPath(access.Path); directory != ""; directory, _ = splitPath(directory) {
			if counts[directory]++; 4*counts[directory] >= 3*anchorWindow && len(directory) > len(anchor) {
				anchor = directory
			}
		}
	}
	if anchor == "" || t.isRecordingFirstLoad(anchor) || slices.ContainsFunc(t.sessions, func(s *session) bool { return isWithin(s.directory, anchor) }) {
		return
	}
	if s := r.addSessionLocked(t, cursor{directory: anchor}); s != nil {
		go s.run(page{hasMore: true})
	}
}

// sweepTraces ends idle traces, until there is none.
func (r *Recorder) sweepTraces() {
	for isRunning := true; isRunning; {
		isRunning = goroutine.Sleep(r.service.lifetime, sweepInterval)
		r.mu.Lock()
		for taskID, t := range r.traces {
			if time.Since(t.lastNewTime) > traceIdleTimeout {
				r.endTraceLocked(taskID)
			}
		}
		if len(r.traces) == 0 {
			r.traces, isRunning = nil, false
		}
		r.mu.Unlock()
	}
}

func (r *Recorder) endTraceLocked(taskID uint32) {
	t := r.traces[taskID]
	delete(r.traces, taskID)
	t.isEnded = true
	for _, access := range t.files {
		if r.files[access.Identity] == access {
			delete(r.files, access.Identity)
		}
	}
	for _, s := range t.sessions {
		s.endLocked(len(t.accesses))
	}
}
