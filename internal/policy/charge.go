package policy

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// minFileBytes is the least that a current file counts, so that a quota also stops a flood of empty ones.
const minFileBytes = 512

// GetFileBytes returns what the current version of a file counts.
func GetFileBytes(root *version.Root) int64 { return max(root.Content.GetStoredBytes(), minFileBytes) }

// CountHistoryBytes returns what a replaced content counts: the bytes that its successor does not share.
func CountHistoryBytes(ctx context.Context, versions *version.Store, replaced, successor version.Content) (int64, error) {
	if replaced.Equal(successor) {
		return 0, nil
	}
	return versions.CountUnsharedBytes(ctx, replaced, successor)
}

// Delta changes the usage of one user's version of a file, which counts once in each subtree that has one of Directories.
// If Parent is not zero, it instead moves or creates the only directory, which is known to have at least CurrentBytes.
type Delta struct {
	Directories                []id.Identity
	Parent                     id.Identity
	User                       string
	CurrentBytes, HistoryBytes int64
	Origin                     version.Origin
	// NeedsCount states that Directories may lack some of the file's hard links, or that the deltas of a commit are missing.
	NeedsCount bool
	// CompletesCharge is set in the last delta of a commit that has added a policypb.Charge to the record of a quota.
	CompletesCharge bool
}

// NewCountRequest returns a delta that stands for lost ones.
func NewCountRequest() Delta {
	return Delta{Directories: []id.Identity{id.RootIdentity}, NeedsCount: true}
}

// charge is the effect of a mutation on the usage of a file.
type charge struct {
	beforeBytes, historyBytes, afterBytes int64
	// addsData is set for a new node or new content. Nothing else is refused within one quota.
	addsData bool
	// otherGrowth has the files of a directory that enters or leaves quotas, and the restoredBytes of a file.
	otherGrowth growthList
}

func computeCharge(ctx context.Context, versions *version.Store, effect *Effect) (c charge, err error) {
	before, after := effect.Before.Root, effect.After
	c.addsData = before == nil || after != nil && after.Content.Size > 0 && !after.Content.Equal(before.Content)
	if effect.isDirectory() {
		return charge{addsData: before == nil}, nil
	}
	var next version.Content
	if after != nil {
		c.afterBytes, next = GetFileBytes(after), after.Content
	}
	if before != nil {
		c.beforeBytes = GetFileBytes(before)
		c.historyBytes, err = CountHistoryBytes(ctx, versions, before.Content, next)
	}
	if errkind.Of(err) == errkind.NotFound || errkind.Of(err) == errkind.Unavailable { // A damaged file can still be replaced.
		c.historyBytes, err = before.Content.GetStoredBytes(), ctx.Err()
	}
	return c, tree.ClassifyBlockError(err)
}

func (v *verdict) appendDeltas(deltas []Delta, effect *Effect) []Delta {
	if effect.isDirectory() && effect.gainsName() && effect.From.Directory != effect.To.Directory {
		moved := Delta{Directories: []id.Identity{effect.After.Identity}, Parent: effect.To.Directory}
		for _, grown := range v.otherGrowth {
			if grown.totalBytes >= minFileBytes {
				moved.CurrentBytes = max(moved.CurrentBytes, grown.totalBytes)
			}
		}
		return append(deltas, moved)
	}
	if before := effect.Before.Root; v.beforeBytes > 0 && len(v.before.directories) > 0 {
		deltas = append(deltas, Delta{
			Directories: v.before.directories, User: before.Author, CurrentBytes: -v.beforeBytes, HistoryBytes: v.historyBytes,
			Origin: before.Origin,
		})
	}
	if v.afterBytes > 0 && len(v.after.directories) > 0 {
		deltas = append(deltas, Delta{
			Directories: v.after.directories, User: effect.User, CurrentBytes: v.afterBytes, Origin: effect.After.Origin,
			NeedsCount: effect.hasUnrecordedNames() && effect.Before.Root.LinkCount > 1 ||
				effect.gainsName() && effect.hasOtherNames() && !v.isRecorded,
		})
	}
	return deltas
}

// growthList has the growth of each quota that a transaction touches, which are few.
type growthList []quotaGrowth

type quotaGrowth struct {
	quota id.Identity
	// totalBytes includes currentBytes. restoredBytes of those count as history already.
	totalBytes, currentBytes, restoredBytes int64
}

func (l growthList) get(quota id.Identity) quotaGrowth {
	if index := l.find(quota); index >= 0 {
		return l[index]
	}
	return quotaGrowth{quota: quota}
}

func (l growthList) find(quota id.Identity) int {
	return slices.IndexFunc(l, func(grown quotaGrowth) bool { return grown.quota == quota })
}

func (g quotaGrowth) add(other quotaGrowth) quotaGrowth {
	return quotaGrowth{g.quota, g.totalBytes + other.totalBytes, g.currentBytes + other.currentBytes, g.restoredBytes + other.restoredBytes}
}

// add ignores added.quota.
func (l growthList) add(quotas []id.Identity, added quotaGrowth) growthList {
	for _, quota := range quotas {
		index := l.find(quota)
		if index < 0 {
			index, l = len(l), append(l, quotaGrowth{quota: quota})
		}
		l[index] = l[index].add(added)
	}
	return l
}

func (v *verdict) addGrowth(growth growthList) growthList {
	growth = growth.add(v.before.quotas, quotaGrowth{totalBytes: v.historyBytes - v.beforeBytes, currentBytes: -v.beforeBytes})
	for _, other := range v.otherGrowth {
		growth = growth.add([]id.Identity{other.quota}, other)
	}
	return growth.add(v.after.quotas, quotaGrowth{totalBytes: v.afterBytes, currentBytes: v.afterBytes})
}
