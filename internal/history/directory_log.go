package history

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// LogCommits is Log, with a further entry for each commit that changed something below a directory and left its version alone.
// Such an entry has the version that the directory then had. summary is nil for a file, and where the change feed has expired.
func (h *History) LogCommits(ctx context.Context, request Request, index id.CommitIndex, visit func(entry LogEntry, summary *changefeed.Summary) error) error {
	var summaries *changefeed.SummaryReader
	return h.Log(ctx, request, index, func(entry LogEntry) error {
		if !entry.IsDirectory() {
			return visit(entry, nil)
		}
		if summaries == nil {
			feedRequest := changefeed.Request{Credentials: request.Credentials, Until: index, Newest: h.tree.Ring.GetObservedIndex(), StepTimeout: request.StepTimeout}
			err := request.runStep(ctx, func(ctx context.Context) (err error) {
				feedRequest.Path, _, err = changefeed.ResolvePath(ctx, h.namespace, request.Credentials, index, request.Path)
				return err
			})
			if isPathError(err) {
				feedRequest.Until = 0
			} else if err != nil {
				return err
			}
			summaries = changefeed.NewSummaryReader(h.namespace, feedRequest)
		}
		for {
			summary, err := summaries.ReadNext(ctx, entry.Pointer.Index)
			switch {
			case err != nil:
				return err
			case summary == nil, summary.Index == entry.Pointer.Index:
				return visit(entry, summary)
			case summary.ChangesPath: // The path lost entry then, or had no directory.
				continue
			}
			later := entry
			later.Pointer.Index, later.Pointer.UnixNano, entry.RemovalIndex = summary.Index, summary.Time.UnixNano(), 0
			if err := visit(later, summary); err != nil {
				return err
			}
		}
	})
}

// isPathError reports whether err concerns a path, as opposed to the cluster.
func isPathError(err error) bool {
	return slices.Contains([]errkind.Kind{errkind.AccessDenied, errkind.Invalid, errkind.NotDirectory, errkind.NotFound, errkind.SymlinkLoop}, errkind.Of(err))
}
