package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// knownVersion is an acknowledged version.
type knownVersion struct {
	version   id.Version
	content   contentID
	startTime time.Time // of its write, so it was replaced later
}

// treeView is the contents that the files had at one commit index.
type treeView struct {
	index        id.CommitIndex
	contents     []contentID
	startTime    time.Time // at or after which index was current
	snapshotName string    // if not empty, the view outlasts the retention period
}

// isRetained reports whether what was current at startTime must still be readable. Commit time may be slewed.
func (w *workload) isRetained(startTime time.Time) bool {
	return time.Since(startTime) < w.retention*9/10
}

func (w *workload) readVersion(ctx context.Context, p *peer, known *knownVersion) error {
	if !w.isRetained(known.startTime) {
		return nil
	}
	root, err := p.Tree.Versions.LoadRoot(ctx, known.version)
	if err == nil {
		var content contentID
		if content, err = p.readContent(ctx, root); err == nil && content != known.content {
			reportViolationf("P4: version %s has content %d on %s, expected %d", known.version, content, p.name, known.content)
		}
	}
	if err != nil && w.isRetained(known.startTime) {
		return fmt.Errorf("read version %s on %s: %w", known.version, p.name, tree.ClassifyBlockError(err))
	}
	return nil
}

func (w *workload) readRandomVersion(ctx context.Context, p *peer) error {
	if len(w.versions) == 0 {
		return nil
	}
	return w.readVersion(ctx, p, drawElement(w.versions))
}

func (w *workload) readFilesAt(ctx context.Context, p *peer, index id.CommitIndex) ([]contentID, error) {
	contents := make([]contentID, len(w.registers))
	for fileIndex := range contents {
		location, err := p.ResolveAt(ctx, p.Tree.At(index), credentials, getFilePath(fileIndex), false)
		if err == nil {
			contents[fileIndex], err = p.readContent(ctx, location.Node.Root)
		}
		if err != nil {
			return nil, fmt.Errorf("read commit index %d on %s: %w", index, p.name, err)
		}
	}
	return contents, nil
}

// recordView reads all files from one pinned tree, and sometimes names it as a snapshot.
func (w *workload) recordView(ctx context.Context, p *peer) error {
	view, err := w.pinView(ctx, p)
	if view == nil {
		return err
	}
	if name := fmt.Sprint("snapshot", w.advanceTime()); err == nil && drawBoolean(0.3) {
		if _, err = p.history.CreateSnapshot(ctx, credentials, name, view.index); err == nil {
			trace.counts["snapshots"]++
			view.snapshotName = name
		}
	}
	if !w.isRetained(view.startTime) {
		return nil
	}
	return err
}

// pinView reads every file at the current commit index. It returns no view if it could not learn that index.
func (w *workload) pinView(ctx context.Context, p *peer) (*treeView, error) {
	callTime, startTime := w.advanceTime(), time.Now()
	pinned, err := p.Tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	returnTime, view := w.advanceTime(), &treeView{index: pinned.GetIndex(), startTime: startTime}
	if view.contents, err = w.readFilesAt(ctx, p, view.index); err == nil {
		w.views = append(w.views, view)
		for index, content := range view.contents {
			w.registers[index] = append(w.registers[index], newRead(content, callTime, returnTime))
		}
	}
	return view, err
}

func (w *workload) readView(ctx context.Context, p *peer, view *treeView) error {
	name := view.snapshotName
	if name != "" {
		if index, err := p.history.ResolveWhen(ctx, name); err != nil {
			return err
		} else if index != view.index {
			reportViolationf("P4: %s is commit index %d on %s, expected %d", name, index, p.name, view.index)
		}
	} else if !w.isRetained(view.startTime) {
		return nil
	}
	contents, err := w.readFilesAt(ctx, p, view.index)
	if err == nil && !slices.Equal(contents, view.contents) {
		reportViolationf("P4: commit index %d has contents %v on %s, expected %v", view.index, contents, p.name, view.contents)
	}
	if name == "" && !w.isRetained(view.startTime) {
		return nil
	}
	return err
}

func (w *workload) readRandomView(ctx context.Context, p *peer) error {
	if len(w.views) == 0 {
		return nil
	}
	return w.readView(ctx, p, drawElement(w.views))
}

// readHistory reads every retained version and view, each with the default timeout.
func (w *workload) readHistory(p *peer, views []*treeView) error {
	for _, known := range w.versions {
		if err := p.runWithTimeout(func(ctx context.Context, p *peer) error { return w.readVersion(ctx, p, known) }); err != nil {
			return err
		}
	}
	for _, view := range views {
		if err := p.runWithTimeout(func(ctx context.Context, p *peer) error { return w.readView(ctx, p, view) }); err != nil {
			return err
		}
	}
	return nil
}

// checkVersionLine checks that each recent version of the appended file names its predecessor in the ring's history,
// and that the tree at its commit time has it.
func (w *workload) checkVersionLine(ctx context.Context, p *peer) error {
	if w.retention < time.Hour {
		return nil // versions could expire during the check
	}
	pinned, err := p.Tree.Pin(ctx)
	if err != nil {
		return err
	}
	line, err := p.ring.ReadHistory(ctx, w.fixtures["log"], pinned.GetIndex(), 5)
	for position := 1; position < len(line); position++ {
		newer, older := line[position-1], line[position]
		root, err := p.Tree.Versions.LoadRoot(ctx, newer.Version)
		if err != nil {
			return tree.ClassifyBlockError(err)
		}
		index, err := p.ring.ResolveTime(ctx, time.Unix(0, older.UnixNano))
		if err != nil {
			return err
		}
		if root.Parent != older.Version || newer.UnixNano < older.UnixNano || index < older.Index || index >= newer.Index && newer.UnixNano > older.UnixNano {
			reportViolationf("P2: %+v has parent %s, and follows %+v, whose time resolves to index %d", newer, root.Parent, older, index)
		}
	}
	return err
}

func (*workload) collectGarbage(ctx context.Context, p *peer) error {
	report, err := p.collector.Collect(ctx, gc.Options{})
	if err == nil {
		trace.counts["swept blocks"] += int(report.DeletedCopyCount)
	}
	return err
}
