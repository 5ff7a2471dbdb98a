package namespace

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// batchPhase is a step of one attempt to commit a directory's batch.
type batchPhase string

const (
	phaseDraft       batchPhase = "draft"
	phaseStore       batchPhase = "store"
	phasePredecessor batchPhase = "predecessor"
	phaseCommit      batchPhase = "commit"
)

type batchMetrics struct {
	phaseSeconds *prometheus.CounterVec
	attempts     *prometheus.CounterVec
	operations   prometheus.Counter
}

func newBatchMetrics(registerer prometheus.Registerer) *batchMetrics {
	factory := promauto.With(registerer)
	return &batchMetrics{
		phaseSeconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pumalo_directory_batch_seconds_total", Help: "Time in the attempts to commit directory operations, by phase.",
		}, []string{"phase"}),
		attempts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pumalo_directory_batch_attempts_total", Help: "Attempts to commit a batch of directory operations, by result.",
		}, []string{"result"}),
		operations: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_directory_batch_operations_total", Help: "Directory operations in the batches that this peer has committed.",
		}),
	}
}

// attemptTimer charges the time of one attempt to its phases.
type attemptTimer struct {
	metrics   *batchMetrics
	phase     batchPhase
	startTime time.Time // of phase
}

func (m *batchMetrics) startAttempt() *attemptTimer { return &attemptTimer{m, phaseDraft, time.Now()} }

func (t *attemptTimer) startPhase(next batchPhase) {
	now := time.Now()
	t.metrics.phaseSeconds.WithLabelValues(string(t.phase)).Add(now.Sub(t.startTime).Seconds())
	t.phase, t.startTime = next, now
}

func (t *attemptTimer) endAttempt(operationCount int, err error) {
	result := "failed"
	switch _, isDuplicate := errors.AsType[*pointer.DuplicateError](err); {
	case err == nil:
		result = "committed"
		t.metrics.operations.Add(float64(operationCount))
	case isDuplicate:
		result = "duplicate"
	case errors.Is(err, tree.ErrRetry):
		result = "outdated_at_" + string(t.phase)
	}
	t.metrics.attempts.WithLabelValues(result).Inc()
	t.startPhase("")
}
