package profile

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// A task prefetches only while its readahead budget has room, and at most this far ahead of the names that it has used,
	// since a view's filler uses up what the budget has been charged: windowFileCount files, and windowBytes of their ranges.
	windowFileCount = 512
	windowBytes     = 16 << 20
	// Each name that the task then uses allows these, so the window keeps ahead of a task that follows the profile.
	filesPerHit = 2
	bytesPerHit = 128 << 10
	// refillHitCount is the number of hits after which a full window moves on.
	refillHitCount = 128
	// minBatchRoom is the least room in the budget for which a session loads further files. Each batch costs a ring read.
	minBatchRoom = 1 << 20
	// roomPollInterval is how often a session asks the budget again that had no room.
	roomPollInterval = 5 * time.Millisecond
	frontierLength   = 64

	// While no task has ended, a session exchanges accesses at an interval that grows with its age.
	minLiveInterval  = 8 * time.Millisecond
	liveIntervalPart = 32
	// A file of which more than maxLiveReadBytes have been read is left to the readahead of the tasks that follow.
	maxLiveReadBytes = 512 << 10
	// One peer answers all readers of a profile. So those beyond maxLiveReaderCount take only what it has when they begin, and
	// about maxReporterCount report.
	maxLiveReaderCount  = 32
	maxReporterCount    = 8
	minCrowdReaderCount = 8
	// A task that has used minAlikeHitCount names of a running one asks at reportPollInterval whether that has ended, or less often in a crowd.
	minAlikeHitCount   = 128
	reportPollInterval = 500 * time.Millisecond
	// confirmedReportInterval is the share of tasks that report although their profile has predicted nearly everything.
	confirmedReportInterval = 4
)

// session is the use of one directory's profile by one trace.
type session struct {
	recorder *Recorder
	trace    *trace
	cursor
	// firstIndex is that of the first access that belongs to the profile.
	firstIndex int
	// progress is notified when the window moves and when the session ends.
	progress goroutine.Signal

	// These are guarded by Recorder.mu.
	isEstablished bool
	hitCount      int
	// The profile has the accesses before endIndex. Only those before liveEndIndex, its first burst, are shared while it runs.
	endIndex, liveEndIndex int
	// frontier has the first paths beyond the window.
	frontier []string

	// pending is offered, but beyond the window.
	pending               []Access
	fileCount             int
	byteCount             int64
	prefetcher            *prefetcher
	sentChangeCounts      map[*tracedAccess]int
	firstUnconfirmedIndex int
	exchangedCount        int
	// readerCount is that of the first answer, and leaderAccessCount that of the last.
	readerCount, leaderAccessCount int
}

// addSessionLocked returns nil if the trace has no room for the session, or has it already. If the last burst has entered
// its directory, it ends the sessions of earlier ones.
func (r *Recorder) addSessionLocked(t *trace, at cursor) *session {
	if t.isEnded || slices.ContainsFunc(t.sessions, func(s *session) bool { return s.directory == at.directory }) {
		return nil
	}
	t.sessions = slices.DeleteFunc(t.sessions, func(s *session) bool {
		isEarlierLoad := s.firstIndex < t.burstIndex && t.burstIndex <= t.firstIndexes[at.directory] && !isWithin(at.directory, s.directory)
		if isEarlierLoad {
			s.endLocked(t.burstIndex)
		}
		return isEarlierLoad
	})
	if len(t.sessions) >= maxSessions {
		return nil
	}
	s := &session{recorder: r, trace: t, cursor: at, firstIndex: t.firstIndexes[at.directory], progress: goroutine.NewSignal(), sentChangeCounts: map[*tracedAccess]int{}}
	s.firstUnconfirmedIndex, s.prefetcher, s.endIndex, s.liveEndIndex = s.firstIndex, r.newPrefetcher(t.groupID), math.MaxInt, math.MaxInt
	t.sessions, t.queryBudget = append(t.sessions, s), queriesPerSession
	return s
}

func (s *session) endLocked(endIndex int) {
	s.endIndex = endIndex
	s.progress.Notify()
}

func (s *session) recordHitLocked() {
	if s.hitCount++; s.hitCount%refillHitCount == 0 {
		s.progress.Notify()
	}
}

// run follows the profile from its page offered until the session ends, and then reports.
func (s *session) run(offered page) {
	r, service, startTime := s.recorder, s.recorder.service, time.Now()
	for service.lifetime.Err() == nil {
		s.pending, s.afterSequence = append(s.pending, offered.accesses...), offered.lastSequence
		if s.readerCount == 0 && offered.readerCount > 0 {
			if r.Predictor.RecordProfile(s.prefetcher.TaskKey, offered.readBytes); !offered.isEstablished {
				go s.awaitFirstReport(s.cursor, offered.readerCount)
			}
		}
		s.readerCount, s.leaderAccessCount = cmp.Or(s.readerCount, offered.readerCount), offered.leaderAccessCount
		if offered.readerCount >= minCrowdReaderCount && !offered.isEstablished {
			r.Predictor.RecordCrowd(s.prefetcher.TaskKey)
		}
		var room int64
		if len(s.pending) > 0 {
			if room = s.prefetcher.getRoom(); room < minBatchRoom {
				room = 0
			}
		}
		r.mu.Lock()
		s.isEstablished = offered.isEstablished
		admitted, isEnded := s.admitLocked(room), s.endIndex != math.MaxInt
		lacksRoom := len(s.pending) > 0 && s.hasWindowLocked()
		r.mu.Unlock()
		if isEnded {
			s.report()
			return
		}
		s.prefetcher.start(admitted, offered.isEstablished)
		offered.accesses = nil
		switch {
		case len(s.pending) >= maxPageAccessCount || !offered.hasMore && (offered.isEstablished || s.readerCount > maxLiveReaderCount):
			if lacksRoom {
				s.progress.WaitWithTimeout(service.lifetime, roomPollInterval+time.Since(startTime)/liveIntervalPart)
			} else {
				s.progress.Wait(service.lifetime)
			}
			continue
		case !offered.hasMore:
			goroutine.Sleep(service.lifetime, minLiveInterval+time.Since(startTime)/liveIntervalPart)
			if s.isIdle() {
				continue
			}
		}
		additions, accessCount := s.takeAdditions()
		var err error
		if offered, err = service.exchange(service.lifetime, s.cursor, additions, accessCount); err != nil {
			// The other copy has other sequence numbers, and no live accesses.
			offered = page{hasMore: s.copyIndex == 0, isEstablished: true}
			s.copyIndex = copyCount - 1
		}
	}
}

// awaitFirstReport tells the predictor how much the first task that ends has read, if this one has mostly used the same names.
// A task on a slow machine is then still reading tiles, and may fetch as many textures whole as one that began later.
func (s *session) awaitFirstReport(at cursor, readerCount int) {
	r, service := s.recorder, s.recorder.service
	at.afterSequence = math.MaxUint64 - 1 // It needs no accesses.
	for goroutine.Sleep(service.lifetime, reportPollInterval*time.Duration(1+readerCount/maxLiveReaderCount)) {
		r.mu.Lock()
		isEnded, isAlike := s.endIndex != math.MaxInt, s.hitCount >= minAlikeHitCount && 2*s.hitCount >= len(s.trace.accesses)-s.firstIndex
		r.mu.Unlock()
		if isEnded {
			return
		}
		if !isAlike {
			continue
		}
		if offered, err := service.exchange(service.lifetime, at, nil, 0); err == nil && offered.isEstablished {
			r.Predictor.RecordFinishedLoad(s.prefetcher.TaskKey, offered.readBytes)
			return
		}
	}
}

func (s *session) hasWindowLocked() bool {
	return s.fileCount < windowFileCount+filesPerHit*s.hitCount && s.byteCount < windowBytes+bytesPerHit*int64(s.hitCount)
}

// admitLocked takes the pending accesses that fit into the window and into room, and makes them the trace's predictions.
func (s *session) admitLocked(room int64) (admitted []Access) {
	count := 0
	for ; count < len(s.pending) && s.hasWindowLocked() && (room > 0 || s.trace.byPath[s.pending[count].Path] != nil); count++ {
		access := s.pending[count]
		predictor, used := s.trace.predictions[access.Path].session, s.trace.byPath[access.Path]
		if predictor == nil && len(s.trace.predictions) < 2*maxAccessCount {
			predicted := prediction{session: s}
			if s.isEstablished {
				predicted.identity = access.Identity
			}
			s.trace.predictions[access.Path] = predicted
		}
		if used != nil && access.IsDirectory && used.Identity != access.Identity {
			s.prefetcher.isOutdated.Store(true)
		}
		switch {
		case used != nil && predictor == nil:
			s.hitCount++ // The task was ahead of its profile.
			fallthrough
		case used != nil || predictor != nil:
			if len(access.Ranges) == 0 && !access.IsWhole || used != nil && (used.IsWhole || len(used.Ranges) >= len(access.Ranges)) {
				continue
			}
		}
		room -= estimateBytes(access)
		if admitted, s.byteCount = append(admitted, access), s.byteCount+access.countBytes(); !access.Identity.IsZero() {
			s.fileCount++
		}
	}
	s.pending, s.frontier = s.pending[count:], nil
	if s.recorder.OnPrefetch != nil && !s.hasWindowLocked() {
		for _, access := range s.pending[:min(len(s.pending), frontierLength)] {
			s.frontier = append(s.frontier, access.Path)
		}
	}
	// The task may have reached these names before its profile arrived.
	if slices.ContainsFunc(s.frontier, func(path string) bool { return s.trace.byPath[path] != nil }) {
		s.advanceWindowLocked()
	}
	return admitted
}

// recordMissLocked moves the window if the task has reached its end, although the kernel's cache has hidden the hits.
func (s *session) recordMissLocked(path string) {
	if slices.Contains(s.frontier, path) {
		s.advanceWindowLocked()
	}
}

func (s *session) advanceWindowLocked() {
	s.hitCount, s.frontier = max(s.hitCount, s.fileCount, int(s.byteCount/bytesPerHit)), nil
	s.progress.Notify()
}

func (s *session) listLiveAccessesLocked() []*tracedAccess {
	return s.trace.accesses[:min(len(s.trace.accesses), s.liveEndIndex)]
}

// isIdle reports whether the task has used no new name since the last exchange, so that it has nothing to give or gain.
func (s *session) isIdle() bool {
	s.recorder.mu.Lock()
	defer s.recorder.mu.Unlock()
	return s.exchangedCount == len(s.listLiveAccessesLocked())
}

// takeAdditions returns what the task has used since the last call that no profile had predicted, and its progress.
func (s *session) takeAdditions() (additions []Access, accessCount int) {
	// A file's reads follow its lookup, so the last accesses are examined again.
	const reexaminedCount = 16
	s.recorder.mu.Lock()
	defer s.recorder.mu.Unlock()
	accesses := s.listLiveAccessesLocked()
	if s.isEstablished || s.trace.isScan() || s.readerCount > maxLiveReaderCount {
		s.exchangedCount = len(accesses)
		return nil, 0
	}
	isLeading := len(accesses)-s.firstIndex >= s.leaderAccessCount
	end := min(len(accesses), s.firstUnconfirmedIndex+maxPageAccessCount)
	for _, access := range accesses[s.firstUnconfirmedIndex:end] {
		if sentCount, isSent := s.sentChangeCounts[access]; !access.wasPredicted && (!isSent || sentCount != access.changeCount) {
			s.sentChangeCounts[access] = access.changeCount
			added := access.Access
			if access.readBytes > maxLiveReadBytes {
				added.Ranges = nil
			}
			if isLeading && !s.trace.isOutput(access) {
				additions = append(additions, added)
			}
		}
	}
	s.firstUnconfirmedIndex, s.exchangedCount = max(s.firstUnconfirmedIndex, end-reexaminedCount), end
	return additions, len(accesses) - s.firstIndex
}

// report sends the accesses of an ended session, unless they are too few to be a load, are a scan's, or say nothing new.
func (s *session) report() {
	var accesses []Access
	var readBytes int64
	fileCount, unpredictedCount := 0, 0
	s.recorder.mu.Lock()
	for _, access := range s.trace.accesses[s.firstIndex:s.endIndex] {
		if s.trace.isOutput(access) {
			continue
		}
		if accesses, readBytes = append(accesses, access.Access), readBytes+access.readBytes; !access.Identity.IsZero() && !access.IsDirectory {
			fileCount++
		}
		if s.trace.predictions[access.Path].session == nil {
			unpredictedCount++
		}
	}
	isConfirmed := s.isEstablished && 16*unpredictedCount < len(accesses) && 16*s.hitCount > 15*len(s.trace.predictions)
	isComplete := s.recorder.GetIndex == nil
	isLoad := len(accesses) > 0 && (!isComplete || fileCount >= anchorWindow) && !s.trace.isScan()
	s.recorder.mu.Unlock()
	if !isLoad || isConfirmed && rand.IntN(confirmedReportInterval) != 0 || rand.IntN(max(s.readerCount, 1)) >= maxReporterCount {
		return
	}
	s.recorder.service.report(s.directory, accesses, isComplete, readBytes)
}
