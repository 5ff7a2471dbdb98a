package activity

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/activity/activitypb"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Rate is the load on one path or workstation, per second.
type Rate struct {
	Name                    string
	Operations              float64
	Opens, Changes          float64
	ReadBytes, WrittenBytes float64
	WorkstationCount        int // how many peers contributed
}

// Measurement is the cluster's load during one window. Both lists have the busiest first.
type Measurement struct {
	// Paths sums each peer's MaxPathLimit busiest paths, so the rate of a path is a lower bound.
	Paths        []Rate
	Workstations []Rate
	// IsComplete is false if a peer did not answer, or was already recording too many windows.
	IsComplete bool
}

// Measure records the operations of every peer for duration.
func (r *Recorder) Measure(ctx context.Context, duration time.Duration) (Measurement, error) {
	if duration <= 0 || duration > MaxDuration {
		return Measurement{}, errkind.Invalid.Errorf("the duration of a measurement is %v, expected more than 0s and at most %v", duration, MaxDuration)
	}
	payload, err := (&activitypb.Request{WindowId: rand.Uint64(), DurationNanoseconds: int64(duration), PathLimit: MaxPathLimit}).MarshalVT()
	if err != nil {
		return Measurement{}, err
	}
	end := time.After(duration)
	if _, err := r.overlay.MulticastToAll(ctx, startTopic, payload); err != nil {
		return Measurement{}, err
	}
	select {
	case <-end:
	case <-ctx.Done():
		return Measurement{}, errkind.Of(ctx.Err()).Errorf("the measurement of %v did not finish: %w", duration, ctx.Err())
	}
	result, err := r.overlay.MulticastToAll(ctx, collectTopic, payload)
	if err != nil {
		return Measurement{}, err
	}
	paths, workstations := make(rateTable), make(rateTable)
	for _, answer := range result.Replies {
		var reply activitypb.Reply
		if reply.UnmarshalVT(answer.Payload) != nil || reply.ElapsedNanoseconds <= 0 {
			continue
		}
		seconds := time.Duration(reply.ElapsedNanoseconds).Seconds()
		workstations.add(answer.Contact.Name, reply.Total, seconds)
		for _, path := range reply.Paths {
			paths.add(string(path.Path), path.Counts, seconds)
		}
	}
	isComplete := result.IsComplete && len(workstations) >= result.ReachedCount
	return Measurement{Paths: paths.sortRates(), Workstations: workstations.sortRates(), IsComplete: isComplete}, nil
}

type rateTable map[string]Rate

func (t rateTable) add(name string, encoded *activitypb.Counts, seconds float64) {
	decoded := counts{readBytes: encoded.GetReadBytes(), writtenBytes: encoded.GetWrittenBytes()}
	copy(decoded.operations[:], encoded.GetOperationCounts())
	rate := t[name]
	rate.Name = name
	rate.Operations += float64(decoded.getOperationCount()) / seconds
	rate.Opens += float64(decoded.operations[Open]) / seconds
	rate.Changes += float64(decoded.operations[Change]) / seconds
	rate.ReadBytes += float64(decoded.readBytes) / seconds
	rate.WrittenBytes += float64(decoded.writtenBytes) / seconds
	rate.WorkstationCount++
	t[name] = rate
}

func (t rateTable) sortRates() []Rate {
	return slices.SortedFunc(maps.Values(t), func(a, b Rate) int {
		return cmp.Or(cmp.Compare(b.Operations, a.Operations), cmp.Compare(a.Name, b.Name))
	})
}
