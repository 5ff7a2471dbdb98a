package readahead

import (
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/version"
)

// A series is small directories that a task goes through in order, and whose names differ only in a number, as layer01 and layer02.
// The next ones are as certain as the task's own directory. So they too use the near reserve, and are loaded even if they are
// being written (journal/long-lived-readers.md).
const (
	seriesLookahead = 2
	// maxSeriesDepth is how far below a member its files can be, as in layer01/v001.
	maxSeriesDepth = 2
)

func trimNumber(name string) string { return strings.TrimRight(name, "0123456789") }

func (d *directory) hasSeries() bool {
	previous, last := d.enteredNames[0], d.enteredNames[1]
	return d.enteredChildCount > 1 && trimNumber(last) != last && trimNumber(previous) == trimNumber(last) && d.largestChildUseCount <= maxTrustedSize &&
		d.findEntry(last) == d.findEntry(previous)+1 && d.getBurstCount(time.Now()) >= minLoadFileCount
}

// findSeries returns the directory whose series d is a part of, or nil.
func (d *directory) findSeries() *directory {
	for depth := 0; d != nil && depth <= maxSeriesDepth; d, depth = d.parent, depth+1 {
		if d.hasSeries() {
			return d
		}
	}
	return nil
}

// planSeries visits the next members of the series that the task is in.
func (p *plan) planSeries() {
	d := p.position.findSeries()
	if d == nil || !p.mayWalk() {
		return
	}
	near, last := p.newNearPlan(), d.enteredNames[1]
	next := d.entries[min(d.findEntry(last)+1, len(d.entries)):]
	for _, entry := range next[:min(seriesLookahead, len(next))] {
		if trimNumber(entry.Name) == trimNumber(last) && !near.isOutOfRoom {
			near.visitSeriesMember(d, entry, 1)
		}
	}
	p.addPlan(near)
}

// visitSeriesMember visits the files of a directory, or of its only subdirectory.
func (p *plan) visitSeriesMember(parent *directory, entry version.Entry, depth int) {
	if entry.Kind != version.KindDirectory || depth > maxSeriesDepth {
		return
	}
	d := p.findDirectory(entry.Identity, parent, entry.Name)
	if p.top = parent; d.parent != parent || !p.requestRoot(&d.item) || !d.node.IsDirectory() || d.node.Root.Content.Size > maxTrustedSize {
		return
	}
	if p.top = d; !p.requestListing(d) {
		return
	}
	if len(d.entries) == 1 && d.entries[0].Kind == version.KindDirectory {
		p.visitSeriesMember(d, d.entries[0], depth+1)
		return
	}
	p.visitCount = 0
	p.visitEntries(d, func(entry version.Entry) {
		if entry.Kind != version.KindDirectory {
			p.visitFile(d, entry)
		}
	})
}
