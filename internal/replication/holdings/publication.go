package holdings

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

// publication is what the overlay has been told of one bucket.
type publication struct {
	publishedState bucket.State  // the last acknowledged state, or stateCount while the outcome of a change is unknown
	isLocatable    bool          // the roots have acknowledged some state, and no withdrawal has begun since
	changeDone     chan struct{} // not nil during a change; changes of one bucket must reach the overlay in order
}

// SyncChangedPublications is SyncPublications for every bucket.
func (t *Table) SyncChangedPublications(ctx context.Context) error {
	return t.SyncPublications(ctx, t.SelectBuckets(func(held *Holding) bool { return held.publishedState != held.State }))
}

// SyncPublications returns once the overlay has acknowledged the current state of buckets.
func (t *Table) SyncPublications(ctx context.Context, buckets []bucket.Number) error {
	for len(buckets) > 0 {
		done := make(chan struct{})
		changes, otherChangeDone := t.beginPublication(buckets, done)
		switch {
		case len(changes) > 0:
			err := t.sendPublications(ctx, changes)
			t.endPublication(changes, err == nil)
			close(done)
			if err != nil {
				return err
			}
		case otherChangeDone == nil:
			return nil
		default:
			select {
			case <-otherChangeDone:
			case <-ctx.Done():
				return errkind.NewContextError(ctx, "publish buckets")
			}
		}
	}
	return nil
}

func (t *Table) sendPublications(ctx context.Context, changes map[bucket.Number]bucket.State) (err error) {
	var published []overlay.Publication
	var withdrawn []overlay.ID
	for b, state := range changes {
		if state == bucket.None {
			withdrawn = append(withdrawn, b.GetKey())
		} else {
			published = append(published, overlay.Publication{Key: b.GetKey(), Value: byte(state)})
		}
	}
	if len(published) > 0 {
		err = t.Overlay.Publish(ctx, published)
	}
	if len(withdrawn) > 0 {
		err = errors.Join(err, t.Overlay.Unpublish(ctx, withdrawn))
	}
	return err
}

// beginPublication claims those of buckets whose publication is out of date. If another caller has claimed one, it
// also returns that caller's done channel.
func (t *Table) beginPublication(buckets []bucket.Number, done chan struct{}) (changes map[bucket.Number]bucket.State, otherChangeDone chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes = map[bucket.Number]bucket.State{}
	for _, b := range buckets {
		switch held := &t.buckets[b]; {
		case held.changeDone != nil:
			otherChangeDone = held.changeDone
		case held.publishedState != held.State:
			changes[b] = held.State
			held.publication = publication{publishedState: bucket.StateCount, isLocatable: held.isLocatable && held.State != bucket.None, changeDone: done}
		}
	}
	return changes, otherChangeDone
}

func (t *Table) endPublication(changes map[bucket.Number]bucket.State, isAcknowledged bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for b, state := range changes {
		t.buckets[b].changeDone = nil
		if isAcknowledged {
			t.buckets[b].publication = publication{publishedState: state, isLocatable: state != bucket.None}
		}
	}
}
