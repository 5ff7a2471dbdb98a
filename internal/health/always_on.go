package health

import "fmt"

const (
	alwaysOnCopyCount = 2
	// An always-on peer takes further buckets only while a fifth of its space stays free.
	alwaysOnSpaceFactor = 1.25
)

// findAlwaysOnProblems reports what may be unreadable while only the always-on peers run.
func (s *Storage) findAlwaysOnProblems() (problems problemList) {
	machines, spaceBytes := map[string]bool{}, int64(0)
	for _, peer := range s.Peers {
		if peer.IsAlwaysOn && peer.acceptsBlocks() {
			machines[peer.Machine], spaceBytes = true, spaceBytes+peer.UsedBytes+peer.FreeBytes
		}
	}
	if len(machines) == 0 {
		return nil
	}
	const addSpace = "Raise their capacity, or set always_on = true on more peers."
	action := "Buckets move to always-on peers in the background. If the count does not fall, those are too full. " + addSpace
	requiredBytes := float64(s.UsedBytes) / float64(s.CopyCount) * alwaysOnCopyCount * alwaysOnSpaceFactor
	if len(machines) < alwaysOnCopyCount {
		action = "The always-on peers are too few: they are on one machine. Start the others, or set always_on = true on more peers."
	} else if float64(spaceBytes) < requiredBytes {
		action = fmt.Sprintf("The always-on peers lack space: they have %d%% of what two copies need. %s",
			int(100*float64(spaceBytes)/requiredBytes), addSpace)
	}
	if s.BucketsWithoutAlwaysOn > 0 {
		problems.add(Warning, action, "%d of the %d buckets have no copy on an always-on peer, so they may be unreadable while the "+
			"workstations are off.", s.BucketsWithoutAlwaysOn, s.BucketCount)
	}
	if s.BucketsWithOneAlwaysOn > 0 {
		problems.add(Warning, action, "%d of the %d buckets have only one copy on an always-on peer, so they may be unreadable if it "+
			"fails while the workstations are off.", s.BucketsWithOneAlwaysOn, s.BucketCount)
	}
	if s.BucketsWithoutAlwaysOnFragments > 0 {
		problems.add(Warning, "Fragments move to always-on peers in the background. If the count does not fall, those lack space. "+addSpace,
			"%d of the %d buckets have too few fragments on always-on peers, so they may be unreadable if two of those fail while the "+
				"workstations are off.", s.BucketsWithoutAlwaysOnFragments, s.BucketCount)
	}
	return problems
}
