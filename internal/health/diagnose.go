package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	minFaultTolerantRingSize = 3
	minWritableFreeBytes     = 1 << 20
	minFreePercent           = 10
	maxListedNameCount       = 8

	// certificateWarningPeriod is far below the validity at which renewal starts.
	certificateWarningPeriod = 90 * 24 * time.Hour
)

type problemList []Problem

func (l *problemList) add(severity Severity, action, format string, arguments ...any) {
	*l = append(*l, Problem{Severity: severity, Description: fmt.Sprintf(format, arguments...), Action: action})
}

// FindProblems returns the cluster's problems, critical ones first.
func (r *Report) FindProblems() []Problem {
	problems := problemList(append(r.Ring.FindProblems(), r.findStorageProblems()...))
	if time.Until(r.CertificateExpiry) < certificateWarningPeriod && !r.HasShortLivedCertificate {
		problems.add(Warning, "Check the clocks of this machine and of the ring members. Once it has expired, run `pumalo join` again.",
			"The certificate of %s has not been renewed, and is valid until %s.", r.Node, r.CertificateExpiry.Format(time.DateOnly))
	}
	if r.OwnAddressError != "" {
		problems.add(Warning, "Set `address` in its configuration to one that leads to it, and restart it.",
			"%s does not answer at its own address, so other peers may not reach its copies: %s.", r.Node, r.OwnAddressError)
	}
	if r.MountPredatesACLs {
		problems.add(Warning, "Stop and start the peer. A reload keeps the mount.",
			"The mount of %s is older than the cluster's use of ACLs, and refuses every file that has one.", r.Node)
	}
	problems = append(problems, r.Encryption.findProblems()...)
	if r.HasLastGCFailed {
		problems.add(Warning, "`pumalo gc --last` shows the cause, and `pumalo gc` tries again.",
			"The last garbage collection cycle failed, so expired versions still use space.")
	}
	slices.SortStableFunc(problems, func(a, b Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return problems
}

// HasReachableMember reports whether any member answered. Without one, only Members is set.
func (r *Ring) HasReachableMember() bool {
	return slices.ContainsFunc(r.Members, func(member RingMember) bool { return member.IsReachable })
}

// FindProblems returns the ring's problems, critical ones first.
func (r *Ring) FindProblems() []Problem {
	problems := problemList{}
	var voterCount int
	var unreachableVoters []string
	for _, member := range r.Members {
		if member.IsVoter {
			voterCount++
			if !member.IsReachable {
				unreachableVoters = append(unreachableVoters, cmp.Or(member.Name, member.Address))
			}
		}
	}
	outageEffect := r.describeOutageEffect()
	var recoveryAdvice string
	if r.NewestLogMember != "" {
		recoveryAdvice = fmt.Sprintf(" A recovery loses least on %s, which has the newest log of those that answer.", r.NewestLogMember)
	}
	reachableCount, majority := voterCount-len(unreachableVoters), voterCount/2+1
	switch {
	case !r.HasReachableMember():
		problems.add(Critical, "Start the ring members, or check this machine's network. If they report a bad certificate, this node "+
			"was revoked or its certificate expired: enroll it again with `pumalo join`.",
			"No ring member answers. Only reads by version ID and of open files continue.")
	case reachableCount < majority:
		problems.add(Critical, fmt.Sprintf("Start or reconnect %d of %s. If their disks are lost, see `pumalo ring recover --help`.",
			majority-reachableCount, formatNames(unreachableVoters))+recoveryAdvice,
			"Only %d of %d ring members answer, and a majority is %d. %s", reachableCount, voterCount, majority, outageEffect)
	case r.Leader == "":
		problems.add(Critical, "An election takes a few seconds. If this persists, see the members' problems below."+recoveryAdvice, "The ring has no leader. %s", outageEffect)
	case voterCount < minFaultTolerantRingSize:
		problems.add(Warning, "Add members up to five: `pumalo ring token --role ring`, then `pumalo join` on each new machine.",
			"The ring tolerates no failure, because its member count is %d.", voterCount)
	}
	for _, member := range r.Members {
		action := "If this persists, read its log."
		if !member.IsReachable {
			action = "Start it, or check the network. To replace its machine, see `pumalo ring remove --help`."
		}
		if member.Problem != "" {
			problems.add(Warning, action, "Ring member %s %s.", cmp.Or(member.Name, member.Address), member.Problem)
		}
	}
	return problems
}

func (s *Storage) findStorageProblems() (problems problemList) {
	machines, writableMachines := map[string]bool{}, map[string]bool{}
	for _, peer := range s.Peers {
		if peer.DiskError != "" {
			problems.add(Warning, "Its buckets move to other peers. Stop it, repair or replace the disk, and start it again.",
				"Peer %s stores no blocks, because %s.", peer.Name, peer.DiskError)
		}
		if peer.IsRevoked {
			problems.add(Warning, "Every peer drops it within a minute, and repair follows. Avoid stopping or revoking more peers until then.",
				"Peer %s is revoked, and its copies are still counted.", peer.Name)
		}
		if peer.acceptsBlocks() {
			machines[peer.Machine] = true
			if peer.FreeBytes >= minWritableFreeBytes {
				writableMachines[peer.Machine] = true
			}
		}
	}
	startPeers := "Start or enroll more peers."
	if len(s.AbsentPeers) > 0 {
		startPeers = "Start the absent peers: " + formatNames(s.AbsentPeers) + "."
	}
	const addSpace = "Add peers, raise their capacity, or delete files and snapshots. Space returns after the retention period."
	switch {
	case len(machines) < s.CopyCount:
		problems.add(Critical, startPeers, "Writes fail: they need peers on %d machines, and the count of those that answer is %d.", s.CopyCount, len(machines))
	case len(writableMachines) < s.CopyCount:
		problems.add(Critical, addSpace, "Writes fail: they need free space on %d machines, and %d of %d are full.",
			s.CopyCount, len(machines)-len(writableMachines), len(machines))
	case s.FreeBytes < (s.UsedBytes+s.FreeBytes)/100*minFreePercent:
		problems.add(Warning, addSpace, "Less than %d%% of the peers' space is free.", minFreePercent)
	}
	if s.Archive.State == ArchiveTooFull {
		problems.add(Warning, addSpace, "The peers have no space for the archive, so new blocks have only their %d whole copies. Saves continue.", s.CopyCount)
	}
	recoverBlocks := startPeers + " If their disks are lost, run `pumalo peer accept-loss`; `pumalo fsck` then lists the affected files."
	recoverBuckets := recoverBlocks
	if s.Archive.FragmentBytes > 0 {
		recoverBuckets = "The archive restores the blocks of which enough fragments answer. If this report does not end by itself: " + recoverBlocks
	}
	if s.UnreachableBuckets > 0 {
		problems.add(Critical, recoverBuckets,
			"No peer that answers holds %d of the %d buckets, so only their archived blocks can be read.", s.UnreachableBuckets, s.BucketCount)
	}
	if s.RecreatedBuckets > 0 {
		problems.add(Critical, recoverBuckets,
			"%d of the %d buckets were recreated while all of their holders were absent, so their older blocks may be unavailable.", s.RecreatedBuckets, s.BucketCount)
	}
	// Every block has CopyCount copies, so fewer absent peers hide none.
	if s.UnverifiedBuckets > 0 && (!s.AreAbsentPeersKnown || len(s.AbsentPeers) >= s.CopyCount) {
		problems.add(Warning, recoverBlocks,
			"The holders of %d of the %d buckets were away, and a holder that stayed longer may be absent, so their newest blocks may be unavailable.", s.UnverifiedBuckets, s.BucketCount)
	}
	if s.HasMissingBlocks {
		problems.add(Critical, recoverBlocks, "A check found retained blocks that no peer that answers has, and that the archive cannot restore.")
	}
	if s.CorruptBlocks > 0 {
		problems.add(Critical, "`pumalo fsck` lists the affected files. Restore or delete them, and then run `pumalo peer accept-loss`.",
			"%d blocks had corrupt copies, and no peer that answers has an intact one.", s.CorruptBlocks)
	}
	if count := s.UnderReplicatedBuckets - s.DeferredBuckets; count > 0 {
		problems.add(Warning, "Repair starts after repair_grace_period (a minute by default), if enough peers have space. "+
			"Avoid stopping more peers until the count is 0.",
			"%d of the %d buckets have fewer than %d complete copies.", count, s.BucketCount, s.CopyCount)
	}
	if s.DeferredBuckets > 0 {
		problems.add(Warning, "That is normal from the evening to the morning. They are repaired after at most four days, or after `pumalo peer accept-loss`.",
			"Several peers are off. %d of the %d buckets wait for them, and are kept by always-on peers and the archive.", s.DeferredBuckets, s.BucketCount)
	}
	problems = append(problems, s.findAlwaysOnProblems()...)
	if !s.IsComplete {
		problems.add(Warning, "Run `pumalo status` again in a minute.", "A peer stopped answering recently, so the counts may be incomplete.")
	}
	return problems
}

func formatNames(names []string) string {
	if len(names) > maxListedNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}
