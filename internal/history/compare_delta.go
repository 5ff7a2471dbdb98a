package history

import (
	"context"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

// StartDelta reads the change feed between two commits in the background, and returns a Visitor.GetDelta for them. A comparison walks
// meanwhile, and to its end if the feed has expired. So it takes the shorter of the two times. The caller calls stop afterwards.
func (h *History) StartDelta(ctx context.Context, from, to id.CommitIndex) (getDelta func() *changefeed.Delta, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var result atomic.Pointer[changefeed.Delta]
	done := make(chan struct{})
	go func() {
		defer close(done)
		delta, _ := changefeed.ReadDelta(ctx, h.tree, min(from, to), max(from, to))
		result.Store(delta)
	}()
	return result.Load, func() {
		cancel()
		<-done
	}
}

// getDelta returns nil while the comparison must read every pointer.
func (c *comparison) getDelta() *changefeed.Delta {
	if c.GetDelta == nil {
		return nil
	}
	return c.GetDelta()
}

// isEntryUnchanged reports whether delta shows that an entry which both sides have needs no visit. A caller other than root is
// told of each directory that it may not list, changed or not, or else that would disclose the activity there.
func (c *comparison) isEntryUnchanged(delta *changefeed.Delta, entry version.Entry) bool {
	if entry.Kind == version.KindDirectory {
		return c.Credentials.IsRoot() && !delta.IsSwapped(entry.Identity) && !delta.ContainsChange(entry.Identity)
	}
	return !delta.IsSwapped(entry.Identity)
}

// hasNoEntryToVisit reports whether isEntryUnchanged holds for all entries of directory.
func (c *comparison) hasNoEntryToVisit(directory Pair) bool {
	delta := c.getDelta()
	return delta != nil && directory.From.Identity == directory.To.Identity && directory.From.Pointer.Version == directory.To.Pointer.Version &&
		!delta.ContainsChange(directory.To.Identity) && (c.Credentials.IsRoot() || !changefeed.HasSubdirectories(directory.To))
}
