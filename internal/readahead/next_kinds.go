package readahead

import "github.com/pumalo/pumalo/internal/version"

// A subtree whose files all have one suffix is probably one kind of a shot's files, and its siblings are the other kinds. In a crowd
// each level of those takes long to find, while the links idle. So the walk enters them before the task does (journal/load-start.md).
const (
	// The task must have used minKindFileCount files of the subtree, which has at most maxKindCount siblings.
	minKindFileCount, maxKindCount = 128, 16
	// A sibling's file of up to maxNextKindFileSize is loaded whole, which also serves a task that reads tiles.
	maxNextKindFileSize = 1 << 20
)

// isExpected reports whether the task will probably use all files below d. One that reads tiles skips files too.
func (p *plan) isExpected(d *directory) bool { return d.hasNextKind && !p.isScattered }

// planNextKinds follows both sweeps of the subtree of top.
func (p *plan) planNextKinds(top *directory) {
	d := top.parent
	if !p.isInCrowd || p.isOutOfRoom || p.otherSuffixCount > 0 || top.usedFileCount < minKindFileCount || d == nil ||
		2*top.usedFileCount < d.usedFileCount || !d.node.IsDirectory() || d.node.Root.Content.Size > maxKindCount || !p.requestListing(d) {
		return
	}
	p.top, p.level, p.isLikely, p.isNextKind, p.visitCount = d, confidenceLow, true, true, 0
	p.visitEntries(d, func(entry version.Entry) {
		if entry.Kind != version.KindDirectory || entry.Identity == top.identity {
			return
		}
		if sibling := p.findDirectory(entry.Identity, d, entry.Name); sibling.parent == d {
			sibling.hasNextKind = true
			p.visitDirectory(sibling, nil, true)
		}
	})
}
