package tree

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// This file makes the frequent overwrites of one peer share their requests (journal/cost-of-a-save.md). Their roots go to the same
// holders. And while a loaded leader paces commits, they wait for that before their blocks are sent instead of afterwards.

// A peer's overwrites are frequent while frequentOverwriteCount of them take less than frequentOverwritePeriod.
const frequentOverwriteCount, frequentOverwritePeriod = 16, 2 * time.Second

// saveGroups is the state of one Tree's overwrites.
type saveGroups struct {
	mu sync.Mutex
	// overwriteTimes is a ring buffer.
	overwriteTimes [frequentOverwriteCount]time.Time
	nextIndex      int

	group        *pointer.Group // nil unless uploads wait
	uploads      []storage.Upload
	lastSendTime time.Time
}

// recordOverwrite reports whether overwrites are frequent.
func (g *saveGroups) recordOverwrite() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest, now := g.overwriteTimes[g.nextIndex], time.Now()
	g.overwriteTimes[g.nextIndex], g.nextIndex = now, (g.nextIndex+1)%frequentOverwriteCount
	return now.Sub(oldest) < frequentOverwritePeriod
}

// steerRoot sets the nonce of a draft. Only a change that just replaces the content of one file gets one, because the files of a new
// tree must stay spread over all peers for their readers. So do the roots of a contended directory, whose many writers spread them.
func (c *Change) steerRoot(drafted *draft) {
	t, root := c.snapshot.tree, drafted.root
	isOverwrite := len(c.order) == 1 && drafted.base.Exists() && root.Kind == version.KindFile &&
		drafted.base.Root.Content.Size > 0 && root.ContentSequence == root.Sequence
	isContended := c.isPrediction || c.Merger != nil && c.Merger.directory == root.Identity
	if t.AllowsNonces != nil && t.AllowsNonces() && (isContended || isOverwrite && t.saveGroups.recordOverwrite()) {
		root.Nonce = 1
		root.Nonce = t.Blocks.FindNonce(root.Encode())
		c.isSteered = isOverwrite && root.Nonce != 0
	}
}

// joinSaveGroup reports whether the next group has taken over the uncorking of the change's upload.
func (c *Change) joinSaveGroup() bool {
	t := c.snapshot.tree
	interval := t.GetGroupInterval()
	if interval == 0 {
		return false
	}
	g := &t.saveGroups
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.group == nil {
		g.group = &pointer.Group{}
		time.AfterFunc(interval-time.Since(g.lastSendTime), t.sendSaveGroup)
	}
	g.group.RemainingCount.Add(1)
	g.uploads, c.Transaction.Group = append(g.uploads, c.upload), g.group
	return true
}

func (t *Tree) sendSaveGroup() {
	g := &t.saveGroups
	g.mu.Lock()
	uploads := g.uploads
	g.group, g.uploads, g.lastSendTime = nil, nil, time.Now()
	g.mu.Unlock()
	t.Blocks.UncorkAll(uploads)
}
