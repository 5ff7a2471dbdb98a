package readahead

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
)

// A task that waits for an entry which it has used before is probably repeating a load. So the entries that followed that one
// are loaded again if they have changed too, and so are the files that have replaced them (journal/long-lived-readers.md).
const (
	// refreshWindow is the number of following entries that one miss examines.
	refreshWindow = 1024
	// refreshInterval is the least time between two examinations of one window.
	refreshInterval = time.Second
)

type refreshState struct {
	// usedItems are in the order of their first uses.
	usedItems []*item
	// The window of usedItems from refreshStart to refreshEnd was examined at refreshTime.
	refreshStart, refreshEnd int
	refreshTime              time.Time
}

func (t *task) appendUsedItem(used *item) {
	if used.useNumber == 0 {
		t.usedItems = append(t.usedItems, used)
		used.useNumber = len(t.usedItems)
	}
}

// refreshAfter is called when the task waits for missed.
func (t *task) refreshAfter(missed *item) {
	start := missed.useNumber
	if start == 0 || t.key.Index != 0 || start >= t.refreshStart && start <= t.refreshEnd && time.Since(t.refreshTime) < refreshInterval {
		return
	}
	t.refreshStart, t.refreshEnd, t.refreshTime = start, min(start+refreshWindow, len(t.usedItems)), time.Now()
	go t.refreshItems(t.usedItems[start:t.refreshEnd], missed, t.forgetCount)
}

// refreshItems ignores failures, which the call that needs an entry reports.
func (t *task) refreshItems(window []*item, missed *item, forgetCount int) {
	ctx, cancel := context.WithTimeout(t.lifetime, loadTimeout)
	defer cancel()
	outdated := sliceutil.Filter(window, func(used *item) bool { return !t.source.IsPreloaded(0, used.identity) })
	var identities []id.Identity
	t.updateUnlessForgotten(forgetCount, func() {
		if slices.ContainsFunc(outdated, func(used *item) bool { return used.parent != nil && &used.parent.item == missed }) { // Its entries name the replacements.
			identities = append(identities, missed.identity)
		}
		for _, used := range outdated {
			if !used.isRefreshed && t.chargeRefresh(used) {
				used.isFound, used.isRefreshed, identities = false, true, append(identities, used.identity)
			}
		}
	})
	if len(identities) == 0 {
		return
	}
	nodes, _ := t.source.Preload(ctx, 0, identities)
	t.proposeChangedFiles(nodes, nil, forgetCount)

	current := map[Position]id.Identity{}
	for _, node := range nodes {
		if node.IsDirectory() && node.Root.Content.Size <= maxTrustedSize {
			entries, _ := t.source.ListEntries(ctx, node.Root.Content, "", maxTrustedSize)
			for _, entry := range entries {
				current[Position{node.Identity, entry.Name}] = entry.Identity
			}
		}
	}
	identities = nil
	replaced := map[id.Identity]*file{}
	t.updateUnlessForgotten(forgetCount, func() {
		for _, used := range outdated {
			if previous := t.files[used.identity]; previous != nil && used.parent != nil {
				if identity, exists := current[Position{used.parent.identity, used.name}]; exists && t.files[identity] == nil && t.directories[identity] == nil {
					if f := t.findFile(identity, used.parent, used.name); t.chargeRefresh(&f.item) {
						f.isRequested, replaced[identity], identities = true, previous, append(identities, identity)
					}
				}
			}
		}
	})
	if len(identities) > 0 {
		nodes, _ = t.source.Preload(ctx, 0, identities)
		t.proposeChangedFiles(nodes, replaced, forgetCount)
	}
}

func (t *task) updateUnlessForgotten(forgetCount int, update func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.applyPendingUpdates(); t.forgetCount == forgetCount {
		update()
	}
}

// getRefreshRoom counts the walk's near reserve, because the task has used these entries before.
func (t *task) getRefreshRoom() int64 {
	return max(t.getRoom(confidenceHigh), t.getReserveRoom(nearReserve))
}

// chargeRefresh reports whether there was room for the root of refreshed.
func (t *task) chargeRefresh(refreshed *item) bool {
	hasRoom := t.getRefreshRoom() >= RootEstimateBytes
	if hasRoom {
		t.markReserved(&refreshed.rootCharge, nearReserve)
		t.adjustCharge(&refreshed.rootCharge, RootEstimateBytes)
	}
	return hasRoom
}

// proposeChangedFiles proposes the short runs that the task has read in the previous version of each file, or in the file that it has replaced.
func (t *task) proposeChangedFiles(nodes []tree.Node, replaced map[id.Identity]*file, forgetCount int) {
	var proposals []proposal
	t.updateUnlessForgotten(forgetCount, func() {
		for _, node := range nodes {
			f := t.files[node.Identity]
			if f == nil || !node.Exists() || f.node.Pointer.Version == node.Pointer.Version || f.isFound {
				continue
			}
			streams := f.streams
			if previous := replaced[f.identity]; previous != nil {
				streams = previous.streams
			}
			t.setVersion(f, node)
			t.adjustCharge(&f.rootCharge, getRootBytes(node)-f.rootCharge.byteCount)
			for _, s := range streams {
				run := newRange(s.startOffset, min(s.nextOffset, f.getSize()))
				if f.hasDataBlocks() && run.Length > 0 && run.Length <= min(minSequentialBytes, t.getRefreshRoom()) {
					t.markReserved(&f.dataCharge, nearReserve)
					proposals = t.proposeRange(proposals, f, run, 0, Range{})
				}
			}
		}
	})
	t.sendProposals(proposals)
}
