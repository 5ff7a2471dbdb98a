// Package insync has the rules by which a ring member answers current reads without a majority. They do no I/O.
// journal/witnesses.md has the argument, and the model in this package checks it.
//
// An in-sync set is an entry of the Raft log. It lists members and witnesses, each in one incarnation: a run of a
// process, whose memory is all that the rules rely on.
//
//   - A follower confirms an entry once it has received it and knows that the leader has synced it.
//   - Nobody commits an entry until each listed member has confirmed it or is excluded. A member is excluded once
//     half of the witnesses, or its own process, refuse it further leases and its earlier ones have expired.
//   - So while a listed member has leases from most witnesses and from its own process, no entry beyond those that it
//     has confirmed is committed. Without a leader it is then a standby, and answers current reads.
//   - An entry that a standby has confirmed, and does not know to be committed, is undecided. It blocks reads of the
//     pointers that it changes, until the standby finds it on a majority of the disks and commits it.
//   - The leader may still be answering reads. So a standby starts only some time after its last confirmation, by when
//     the leader has applied that entry or treats it as undecided too.
//   - A standby's read leases to peers end before its own, and it confirms nothing until they have.
//
// Each rule applies to a member's applied set and to every later one in its log.
package insync

// GetLeaseQuorum returns the number of witnesses whose leases a standby needs.
func GetLeaseQuorum(witnessCount int) int { return witnessCount/2 + 1 }

// GetExclusionQuorum returns the number of witnesses that intersects every lease quorum.
func GetExclusionQuorum(witnessCount int) int { return witnessCount - GetLeaseQuorum(witnessCount) + 1 }
