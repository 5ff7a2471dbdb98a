package replication

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/overlay"
)

// publication is what the overlay has been told of one bucket.
type publication struct {
	publishedState bucketState   // the last acknowledged state, or stateCount while the outcome of a change is unknown
	isLocatable    bool          // the roots have acknowledged some state, and no withdrawal has begun since
	changeDone     chan struct{} // not nil during a change; changes of one bucket must reach the overlay in order
}

// syncPublications returns once the overlay has acknowledged the current state of buckets.
func (s *Service) syncPublications(ctx context.Context, buckets []bucket) error {
	for len(buckets) > 0 {
		done := make(chan struct{})
		changes, otherChangeDone := s.holdings.beginPublication(buckets, done)
		switch {
		case len(changes) > 0:
			err := s.sendPublications(ctx, changes)
			s.holdings.endPublication(changes, err == nil)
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
				return newContextError(ctx, "publish buckets")
			}
		}
	}
	return nil
}

func (s *Service) sendPublications(ctx context.Context, changes map[bucket]bucketState) (err error) {
	var published []overlay.Publication
	var withdrawn []overlay.ID
	for b, state := range changes {
		if state == stateNone {
			withdrawn = append(withdrawn, b.getKey())
		} else {
			published = append(published, overlay.Publication{Key: b.getKey(), Value: byte(state)})
		}
	}
	if len(published) > 0 {
		err = s.config.Overlay.Publish(ctx, published)
	}
	if len(withdrawn) > 0 {
		err = errors.Join(err, s.config.Overlay.Unpublish(ctx, withdrawn))
	}
	return err
}

// beginPublication claims those of buckets whose publication is out of date. If another caller has claimed one, it
// also returns that caller's done channel.
func (h *holdings) beginPublication(buckets []bucket, done chan struct{}) (changes map[bucket]bucketState, otherChangeDone chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	changes = map[bucket]bucketState{}
	for _, b := range buckets {
		switch held := &h.buckets[b]; {
		case held.changeDone != nil:
			otherChangeDone = held.changeDone
		case held.publishedState != held.state:
			changes[b] = held.state
			held.publication = publication{publishedState: stateCount, isLocatable: held.isLocatable && held.state != stateNone, changeDone: done}
		}
	}
	return changes, otherChangeDone
}

func (h *holdings) endPublication(changes map[bucket]bucketState, isAcknowledged bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for b, state := range changes {
		h.buckets[b].changeDone = nil
		if isAcknowledged {
			h.buckets[b].publication = publication{publishedState: state, isLocatable: state != stateNone}
		}
	}
}
