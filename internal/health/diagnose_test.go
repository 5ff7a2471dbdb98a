package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newHealthyReport() *Report {
	report := &Report{CertificateExpiry: time.Now().AddDate(1, 0, 0), Ring: Ring{Leader: "a"},
		Storage: Storage{IsComplete: true, CopyCount: 3, BucketCount: 16, FreeBytes: 3 << 30, AbsentPeers: []string{"ws9"}}}
	for _, name := range []string{"a", "b", "c"} {
		report.Ring.Members = append(report.Ring.Members, RingMember{Name: name, IsVoter: true, IsReachable: true})
		report.Peers = append(report.Peers, Peer{Name: name, Machine: name, FreeBytes: 1 << 30})
	}
	return report
}

func markAlwaysOn(report *Report, count int) *Report {
	for index := range count {
		report.Peers[index].IsAlwaysOn = true
	}
	return report
}

func TestFindProblems(t *testing.T) {
	require.Equal(t, []Problem{}, newHealthyReport().FindProblems())
	for _, test := range []struct {
		change           func(*Report)
		expectedSeverity Severity
		expectedText     string
	}{
		{func(r *Report) { r.Ring.Members[1].IsReachable, r.Ring.Members[2].IsReachable = false, false }, Critical, "reconnect 1 of b, c"},
		{func(r *Report) { r.Ring.Members = []RingMember{{Address: "a:1"}} }, Critical, "No ring member answers"},
		{func(r *Report) { r.Ring.Leader = "" }, Critical, "no leader"},
		{func(r *Report) { r.Ring.Members[2].IsVoter = false }, Warning, "tolerates no failure"},
		{func(r *Report) { r.Ring.Members[2].Problem = "has a slow disk" }, Warning, "Ring member c has a slow disk."},
		{func(r *Report) { r.Peers[1].Machine = "a" }, Critical, "need peers on 3 machines"},
		{func(r *Report) { r.Peers[1].IsDraining = true }, Critical, "need peers on 3 machines"},
		{func(r *Report) { r.Peers[1].FreeBytes = 0 }, Critical, "1 of 3 are full"},
		{func(r *Report) { r.UsedBytes = 1 << 40 }, Warning, "Less than 10%"},
		{func(r *Report) { r.UnreachableBuckets, r.Ring.Members[0].Problem = 1, "is slow" }, Critical, "absent peers: ws9"},
		{func(r *Report) { r.RecreatedBuckets = 2 }, Critical, "may be unavailable.Start the absent peers: ws9"},
		{func(r *Report) { r.UnreachableBuckets, r.Archive.FragmentBytes = 2, 1 }, Critical, "can be read.The archive restores"},
		{func(r *Report) { r.UnderReplicatedBuckets = 2 }, Warning, "2 of the 16 buckets"},
		{func(r *Report) { r.UnderReplicatedBuckets, r.DeferredBuckets = 2, 2 }, Warning, "2 of the 16 buckets wait"},
		{func(r *Report) { markAlwaysOn(r, 1).BucketsWithOneAlwaysOn = 16 }, Warning, "are too few"},
		{func(r *Report) { markAlwaysOn(r, 2).BucketsWithoutAlwaysOn = 2 }, Warning, "2 of the 16 buckets have no copy"},
		{func(r *Report) { markAlwaysOn(r, 2).BucketsWithOneAlwaysOn = 2 }, Warning, "in the background"},
		{func(r *Report) { markAlwaysOn(r, 2).BucketsWithOneAlwaysOn, r.UsedBytes = 2, 3<<30 }, Warning, "lack space: they have 80%"},
		{func(r *Report) { markAlwaysOn(r, 3).BucketsWithoutAlwaysOnFragments = 2 }, Warning, "too few fragments"},
		{func(r *Report) { r.UnverifiedBuckets = 2 }, Warning, "newest blocks may be unavailable"},
		{func(r *Report) {
			r.UnverifiedBuckets, r.AreAbsentPeersKnown, r.AbsentPeers = 2, true, []string{"x", "y", "z"}
		}, Warning, "absent peers: x, y, z"},
		{func(r *Report) { r.CorruptBlocks = 2 }, Critical, "2 blocks had corrupt copies"},
		{func(r *Report) { r.Peers = append(r.Peers, Peer{Name: "d", DiskError: "the disk has failed"}) }, Warning, "Peer d stores no blocks"},
		{func(r *Report) { r.Peers = append(r.Peers, Peer{Name: "d", IsRevoked: true}) }, Warning, "Peer d is revoked"},
		{func(r *Report) { r.HasMissingBlocks = true }, Critical, "A check found retained blocks"},
		{func(r *Report) { r.HasLastGCFailed = true }, Warning, "pumalo gc --last"},
		{func(r *Report) { r.IsComplete = false }, Warning, "incomplete"},
		{func(r *Report) { r.CertificateExpiry = time.Now() }, Warning, "not been renewed"},
	} {
		report := newHealthyReport()
		test.change(report)
		problems := report.FindProblems()
		require.NotEmpty(t, problems, test.expectedText)
		require.Contains(t, problems[0].Description+problems[0].Action, test.expectedText)
		require.Equal(t, test.expectedSeverity, problems[0].Severity, test.expectedText)
	}
}
