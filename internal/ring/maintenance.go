package ring

import (
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/raftlog"
)

const (
	stateWriteInterval  = 200 * time.Millisecond
	maintenanceInterval = time.Second

	// The log keeps entries that a member still lacks up to laggingLogSize bytes, and those after a checkpoint that is
	// being downloaded up to checkpointLogSize.
	laggingLogSize    = 256 << 20
	checkpointLogSize = 1536 << 20

	// maxUnflushedLogSize bounds the log that a restart replays.
	maxUnflushedLogSize = 64 << 20

	// prunesPerRetention is how often the history is swept during one retention period.
	prunesPerRetention = 4
	maxFirstPruneDelay = 10 * time.Minute
)

// runPeriodically ends the replica if step fails.
func (r *replica) runPeriodically(interval time.Duration, description string, step func() error) {
	for goroutine.Sleep(r.lifetime, interval) {
		if err := step(); err != nil {
			r.stop(fmt.Errorf("%s: %w", description, err))
		}
	}
}

func (r *replica) writeState() {
	r.runPeriodically(stateWriteInterval, "write the state", func() error {
		r.metrics.commitIndex.Set(float64(r.store.GetSummary().CommitIndex))
		return r.store.WritePending()
	})
}

func (r *replica) maintainLeases() {
	for goroutine.Sleep(r.lifetime, maintenanceInterval) {
		if leases := r.leases.Load(); leases != nil {
			leases.Maintain()
		}
	}
}

func (r *replica) truncateLog() {
	r.runPeriodically(maintenanceInterval, "truncate the Raft log", func() error {
		r.metrics.pointers.Set(float64(r.store.CountPointers()))
		r.metrics.diskBytes.Set(float64(r.measureDiskSize()))
		checkpointIndex := r.expireCheckpoints()
		r.mutex.Lock()
		replicatedIndex, releasedIndex := r.messenger.replicatedIndex, r.node.BasicStatus().Applied
		r.mutex.Unlock()

		var removeFiles func() error
		var unflushedSize int64
		err := r.runWithLog(r.lifetime, func(log *raftlog.Log) {
			unflushedSize = log.GetSizeAfter(r.store.GetDurableIndex())
			index := min(r.store.GetDurableIndex(), releasedIndex,
				max(replicatedIndex, log.FindTruncationIndex(laggingLogSize)), max(checkpointIndex, log.FindTruncationIndex(checkpointLogSize)))
			r.mutex.Lock() // the Raft library expects the log's first index not to move during a step
			defer r.mutex.Unlock()
			removeFiles = log.Truncate(index)
		})
		if err == nil {
			err = removeFiles()
		}
		if err == nil && unflushedSize >= maxUnflushedLogSize {
			err = r.store.Flush(r.lifetime)
		}
		return err
	})
}

func (r *replica) pruneHistory() {
	// The first sweep comes early, so that a member which restarts often still prunes.
	lastPruneTime := time.Now().Add(min(0, maxFirstPruneDelay-r.store.GetSummary().Retention/prunesPerRetention))
	r.runPeriodically(maintenanceInterval, "prune the history", func() error {
		if time.Since(lastPruneTime) < r.store.GetSummary().Retention/prunesPerRetention {
			return nil
		}
		lastPruneTime = time.Now()
		rowCount, err := r.store.Prune(r.lifetime)
		r.metrics.prunedRows.Add(float64(rowCount))
		return err
	})
}
