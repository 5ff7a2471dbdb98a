package changefeed

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
)

// A range of commits that has fewer changes than this is followed by a longer one.
const maxCheapChangeCount = 1024

// Summary describes what one commit did at and below a path.
type Summary struct {
	// Change is the first of the commit. It has the first author and message that any has.
	Change
	ChangeCount int
	// ChangesPath is set if one concerns the path itself or an ancestor, instead of something below it.
	ChangesPath bool
}

// SummaryReader lists the commits of a request from its Until backward, as far as the feed has them.
type SummaryReader struct {
	namespace *namespace.Namespace
	request   Request // Until is the newest commit that has not been read
	// oldestIndex is the first valid cursor. It is known once rangeLength is not zero.
	oldestIndex, rangeLength id.CommitIndex
	summaries                []Summary // ascending
}

// NewSummaryReader ignores request.After.
func NewSummaryReader(n *namespace.Namespace, request Request) *SummaryReader {
	return &SummaryReader{namespace: n, request: request}
}

// ReadNext returns the next older summary, or nil if there is none from minimumIndex on.
func (r *SummaryReader) ReadNext(ctx context.Context, minimumIndex id.CommitIndex) (*Summary, error) {
	for len(r.summaries) == 0 && r.request.Until >= minimumIndex && r.request.Until > r.oldestIndex {
		if err := r.readRange(ctx); errors.Is(err, errkind.Expired) || errors.Is(err, errkind.Unsupported) {
			r.oldestIndex, r.summaries = r.request.Until, nil
		} else if err != nil {
			return nil, err
		}
	}
	if len(r.summaries) == 0 || r.summaries[len(r.summaries)-1].Index < minimumIndex {
		return nil, nil
	}
	newest := &r.summaries[len(r.summaries)-1]
	r.summaries = r.summaries[:len(r.summaries)-1]
	return newest, nil
}

func (r *SummaryReader) readRange(ctx context.Context) error {
	request := &r.request
	if r.rangeLength == 0 {
		return request.runStep(ctx, func(ctx context.Context) error {
			page, err := r.namespace.Tree.Ring.ReadFeed(ctx, pointer.FeedQuery{After: request.Until, Until: request.Until})
			r.oldestIndex, r.rangeLength = page.OldestIndex, 1
			return err
		})
	}
	request.After, r.summaries = Cursor{Index: request.Until - min(r.rangeLength, request.Until-r.oldestIndex)}, nil
	changeCount := 0
	err := Read(ctx, r.namespace, *request, func(changes []Change, _ Cursor) error {
		for _, change := range changes {
			if len(r.summaries) == 0 || r.summaries[len(r.summaries)-1].Index != change.Index {
				r.summaries = append(r.summaries, Summary{Change: change})
			}
			r.summaries[len(r.summaries)-1].addChange(change, request.Path)
		}
		changeCount += len(changes)
		return nil
	})
	if err != nil {
		return err
	}
	switch request.Until = request.After.Index; {
	case changeCount == 0:
		r.rangeLength *= 4
	case changeCount < maxCheapChangeCount:
		r.rangeLength *= 2
	default:
		r.rangeLength = max(r.rangeLength/2, 1)
	}
	return nil
}

func (s *Summary) addChange(change Change, path string) {
	s.ChangesPath = s.ChangesPath || isWithin(path, change.Path) || change.Kind == Renamed && isWithin(path, change.OldPath)
	if s.ChangeCount++; s.Author.User == "" {
		s.Author = change.Author
	}
	if s.Message == "" {
		s.Message = change.Message
	}
}
