package readahead

import (
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// A predicted root is leased, and each change of a leased file waits for its revocation. So the walk stays out of the
// directories that are being written, until a task has shown that it uses their files.
const (
	// A directory is avoided for minBackoff after a write or a revocation, and twice as long after each further one.
	minBackoff, maxBackoff = time.Minute, 16 * time.Minute
	maxBackoffCount        = 8192
	// A task must use minBurstCount files in or below such a directory, each within maxBurstGap of the last.
	minBurstCount = 4
	maxBurstGap   = 500 * time.Millisecond
	// One file is enough if the directory has at most maxTrustedSize entries, and there is only a suspicion.
	maxTrustedSize = 64
	// It is also enough after a write or a revocation, if the task has just used minLoadFileCount files anywhere.
	minLoadFileCount = 16
	// A task that has waited for minSearchedChildCount subdirectories of one, each within maxBurstGap of the last, searches them all.
	minSearchedChildCount = 8
	// A file that changed minOverwriteDelay after its directory was not merely created.
	minOverwriteDelay = 2 * time.Second

	// recentChangeAge is for how long a change suggests that more will follow.
	recentChangeAge = time.Minute
	// A task that uses the recent changes of maxRecentHostCount workstations expects those of any other too.
	maxRecentHostCount = 3
)

type backoff struct {
	startTime time.Time
	duration  time.Duration
}

func (p *Predictor) extendBackoff(directory id.Identity) {
	previous, _ := p.backoffs.GetIfPresent(directory)
	next := backoff{time.Now(), minBackoff}
	switch age := time.Since(previous.startTime); {
	case age < previous.duration/2:
		return
	case age < 2*previous.duration:
		next.duration = min(2*previous.duration, maxBackoff)
	}
	p.backoffs.Set(directory, next)
}

// backOffRevoked finds the predicted files that have lost their leases before their use.
func (t *task) backOffRevoked() {
	if t.key.Index != 0 || t.getAheadBytes() == 0 {
		return
	}
	for _, f := range t.files {
		if f.rootCharge.byteCount > 0 && !f.rootCharge.isExpired && f.node.Exists() && f.parent != nil && !t.source.IsPreloaded(0, f.identity) {
			t.extendBackoff(f.parent.identity)
			t.expireCharge(&f.rootCharge)
		}
	}
}

// isJustOverwritten reports a file that has recently been changed in place. Its neighbors probably are too, so a read of it predicts none.
func isJustOverwritten(node tree.Node, parent *directory) bool {
	changeTime := node.Root.ChangeTime
	return parent != nil && parent.node.Exists() && time.Since(changeTime) < recentChangeAge && changeTime.Sub(parent.node.Root.ChangeTime) > minOverwriteDelay
}

func (d *directory) getBurstCount(now time.Time) int {
	if now.Sub(d.burstTime) > maxBurstGap {
		return 0
	}
	return d.burstCount
}

// isPartOfLoad reports a small directory of which the task has just used a file, among minLoadFileCount others.
func (d *directory) isPartOfLoad(now time.Time) bool {
	if d.getBurstCount(now) == 0 || d.node.Root.Content.Size > maxTrustedSize {
		return false
	}
	for d.parent != nil {
		d = d.parent
	}
	return d.getBurstCount(now) >= minLoadFileCount
}

func (d *directory) isSearched() bool { return d.missedChildCount >= minSearchedChildCount }

// recordMissedChild starts anew when d has changed, because a task also misses the directories that it creates.
func (t *task) recordMissedChild(d *directory) {
	now := time.Now()
	if !d.isSearched() && (now.Sub(d.missedChildTime) > maxBurstGap || d.missedChildVersion != d.node.Pointer.Version) {
		d.missedChildCount = 0
	}
	d.missedChildCount, d.missedChildTime, d.missedChildVersion = d.missedChildCount+1, now, d.node.Pointer.Version
	t.isSearching = t.isSearching || d.isSearched()
}

// selectEntries reports which entries of d the walk may load. Along a search path it loads directories even if they are being
// written, and the files of small ones once the task uses such files.
func (p *plan) selectEntries(d *directory) (mayLoadFiles, mayLoadDirectories bool) {
	if !p.isBeingWritten(d, p.top.enterTime) {
		return true, true
	}
	isSearched := p.top.isSearched()
	return isSearched && d.node.Root.Content.Size <= maxTrustedSize && p.top.getBurstCount(time.Now()) >= minBurstCount, isSearched
}

// recordHost notes who has changed a directory whose files the task uses.
func (t *task) recordHost(d *directory) {
	if d != nil && d.node.Exists() && (d.burstCount >= minBurstCount || d.node.Root.Content.Size <= maxTrustedSize) &&
		len(t.recentHosts) < maxRecentHostCount && time.Since(d.node.Root.ChangeTime) < recentChangeAge {
		t.recentHosts[d.node.Root.Host] = true
	}
}

// isBeingWritten reports whether the walk should skip d, which is at or below a directory that the task entered at enterTime.
func (t *task) isBeingWritten(d *directory, enterTime time.Time) bool {
	if now := time.Now(); d.getBurstCount(now) >= minBurstCount || d.usedFileCount >= maxTrustedSize || d.isPartOfLoad(now) {
		return false
	}
	if last, hasBackoff := t.backoffs.GetIfPresent(d.identity); hasBackoff && time.Since(last.startTime) < last.duration {
		return true
	}
	root := d.node.Root
	if d.usedFileCount > 0 && root.Content.Size <= maxTrustedSize || d.isListedByTask || time.Since(root.ChangeTime) > recentChangeAge {
		return false
	}
	// An output directory changes while the task runs, or was changed by others than those who made its input.
	return root.ChangeTime.After(enterTime) || t.readFileCount > 0 && len(t.recentHosts) < maxRecentHostCount && !t.recentHosts[root.Host]
}
