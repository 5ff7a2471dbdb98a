package pinned

import (
	"path"
	"time"
)

// beginStatistics sets r.Statistics if `pumalo run --stats` records the request.
func (r *request) beginStatistics() {
	switch registry := r.fs.TaskStatistics; {
	case !registry.IsActive() || !r.fs.isForTasks || r.view == nil:
	case r.isFill():
		r.Statistics = registry.BeginFill(r.view)
	default:
		r.Statistics = registry.BeginCall(r.view, r.Caller.Uid, r.GetThread().ProcessID)
	}
}

// finishStatistics records the request, if beginStatistics has selected it.
func (r *request) finishStatistics() {
	if r.Statistics != nil {
		r.Statistics.Finish(r.Operation, path.Join(r.fs.inodes.GetPath(r.Inode), r.lookupName), time.Since(r.GetStartTime()))
	}
}
