package tree

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// This file makes the frequent overwrites of one peer share their requests (journal/cost-of-a-save.md). Their roots go to the same
// holders. And while a loaded leader paces commits, they wait for that before their blocks are sent instead of afterwards. So do
// concurrent ones while they queue anywhere, because fewer requests and syncs shorten that queue (journal/peak-cpu.md).

// A peer's overwrites are frequent while frequentOverwriteCount of them take less than frequentOverwritePeriod.
const frequentOverwriteCount, frequentOverwritePeriod = 16, 2 * time.Second

const (
	// Concurrent saves are collected for three quarters of their queueing delay, within these limits.
	minQueueingInterval, maxQueueingInterval = 10 * time.Millisecond, 80 * time.Millisecond
	// Saves that are on average under minMeanGap apart share requests anyway. The mean follows a sample by a meanGapDivisor-th.
	minMeanGap, meanGapDivisor = 4 * time.Millisecond, 256
	// A sample counts as at most maxLatencyFactor times the mean, since one save may wait for a revocation.
	maxLatencyFactor = 3
	// The mean follows a sample by a meanLatencyDivisor-th, and the least latency rises by a minLatencyDivisor-th.
	meanLatencyDivisor, minLatencyDivisor = 16, 1024
)

// saveGroups is the state of one Tree's overwrites.
type saveGroups struct {
	mu sync.Mutex
	// overwriteTimes is a ring buffer.
	overwriteTimes [frequentOverwriteCount]time.Time
	nextIndex      int
	meanGap        time.Duration

	group   *pointer.Group // nil unless uploads wait
	uploads []storage.Upload
	// sendTime is that of group, or else of the last one.
	sendTime time.Time

	// activeCount steered saves are being committed. Their latencies count from the sending of their blocks.
	activeCount             int
	meanLatency, minLatency time.Duration
}

// measureSave counts a steered save as active until end is called.
func (g *saveGroups) measureSave(sendTime time.Time) (end func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.activeCount++
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.activeCount--
		g.recordLatencyLocked(time.Since(sendTime))
	}
}

func (g *saveGroups) recordLatencyLocked(latency time.Duration) {
	switch {
	case latency <= 0: // The save has failed before its group was sent.
	case g.meanLatency == 0:
		g.meanLatency, g.minLatency = latency, latency
	default:
		latency = min(latency, maxLatencyFactor*g.meanLatency)
		g.meanLatency += (latency - g.meanLatency) / meanLatencyDivisor
		g.minLatency = min(latency, g.minLatency+(latency-g.minLatency)/minLatencyDivisor)
	}
}

// getQueueingIntervalLocked is zero for a lone writer, for a bulk job, and on a long path without a queue.
func (g *saveGroups) getQueueingIntervalLocked() time.Duration {
	interval := min((g.meanLatency-g.minLatency)*3/4, maxQueueingInterval)
	if g.activeCount == 0 || g.meanGap < minMeanGap || interval < minQueueingInterval {
		return 0
	}
	return interval
}

// recordOverwrite reports whether overwrites are frequent.
func (g *saveGroups) recordOverwrite() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest, now := g.overwriteTimes[g.nextIndex], time.Now()
	g.meanGap += (min(now.Sub(oldest), frequentOverwritePeriod)/frequentOverwriteCount - g.meanGap) / meanGapDivisor
	g.overwriteTimes[g.nextIndex], g.nextIndex = now, (g.nextIndex+1)%frequentOverwriteCount
	return now.Sub(oldest) < frequentOverwritePeriod
}

// steerRoot sets the nonce of a draft. Only a change that just replaces the content of one file gets one, because the files of a new
// tree must stay spread over all peers for their readers. So do the roots of a contended directory, whose many writers spread them.
func (c *Change) steerRoot(drafted *draft) {
	t, root := c.snapshot.tree, drafted.root
	isOverwrite := len(c.order) == 1 && drafted.base.Exists() && root.Kind == version.KindFile &&
		drafted.base.Root.Content.Size > 0 && root.ContentSequence == root.Sequence
	if t.AllowsNonces != nil && t.AllowsNonces() && (c.IsContended || isOverwrite && t.saveGroups.recordOverwrite()) {
		root.Nonce = 1
		root.Nonce = t.Blocks.FindNonce(root.Encode())
		if isOverwrite { // The drafts of a large batch are stored in parallel.
			c.isSteered = root.Nonce != 0
		}
	}
}

// joinSaveGroup reports whether the next group has taken over the uncorking of the change's upload.
func (c *Change) joinSaveGroup() bool {
	t := c.snapshot.tree
	interval, g, now := t.GetGroupInterval(), &t.saveGroups, time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if interval = max(interval, g.getQueueingIntervalLocked()); g.group == nil {
		delay := max(interval-now.Sub(g.sendTime), 0)
		if g.sendTime = now.Add(delay); interval == 0 {
			c.sendTime = now
			return false
		}
		g.group = &pointer.Group{}
		time.AfterFunc(delay, t.sendSaveGroup)
	}
	g.group.RemainingCount.Add(1)
	g.uploads, c.Transaction.Group, c.sendTime = append(g.uploads, c.upload), g.group, g.sendTime
	return true
}

func (t *Tree) sendSaveGroup() {
	g := &t.saveGroups
	g.mu.Lock()
	uploads := g.uploads
	g.group, g.uploads = nil, nil
	g.mu.Unlock()
	t.Blocks.UncorkAll(uploads)
}
