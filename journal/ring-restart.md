# A restarted ring member cannot assume that its disk is current

## Problem

Raft assumes that a disk never forgets. A member whose disk was restored from a copy, replaced, or cut short by a bad
sector can vote twice in a term, or elect a leader that lacks a commit which the member acknowledged. A rollback leaves
nothing on the disk to detect. Yet three killed members with one restarted, and power loss on all five, must both recover
unattended.

## Rules

| Case | Proof | Cost |
|---|---|---|
| Same boot | A high-water mark on tmpfs is compared with the log. If the log is behind, the mark is the fence | None |
| Every other voter is verified, and the leader has the highest term | The leader's term and log end are the fence | One round trip |
| Otherwise | Three of the other four move to one term above their highest, and then report their log ends | An election |

A fence forbids votes up to its term, and votes for logs behind its floor. A member that knows it lost data does not vote
at all until its log reaches the floor. The rules are in `internal/ring/recovery` and do no I/O, so the model check runs
the same code as a member.

## Rules that failed

The model lets any request arrive at any later time, and takes the reports of a poll one by one. `TestWeakerRulesAreUnsafe`
prints a counterexample to each of these, with five members.

| Rule | Counterexample |
|---|---|
| Trust the disk | The leader forgets its entry, two followers store it, and the other two elect the leader again without it |
| Fence the term but not the log | The same, one term later |
| Poll, but leave the others' terms | An append that was in flight commits after the poll, with the forgotten acknowledgement |
| Poll, but let terms rise without pre-votes | X votes two terms ahead of everyone whom it later polls, so its fence is too low |
| A leader that has a majority without the member is proof enough | X votes for candidate C and forgets that. The leader, Y and Z vouch for the old term, so X acknowledges an entry, which commits. Z then receives C's old request and elects C without the entry |

The last was the original design ("caught up to an entry committed without it"). A majority cannot rule out a candidate
outside it, so the cheap rule needs every voter.

The poll needs a bound on the terms in which X may have voted. Pre-votes give one: a member moves to term t-1 before it
grants a pre-vote for t, and a poll raises terms one at a time, so nobody is more than one term ahead of a majority.

## An empty disk keeps its Raft ID

The plan was to rejoin as a learner under a new ID. That is a second mechanism, and it needs a leader. An empty disk is
only the largest rollback, so the member downloads a state, marks itself damaged, and polls like any other. The Raft library
needs two guards for that. It panics on a heartbeat that commits past the log's end, so the follower clamps that. It never
sends again what a follower acknowledged in the current term, so the leader hands over to start a new one.

## Deadlocks that fault tests found

The model checks safety only. Each of these left a ring without a leader for good.

| Found by | Cause | Fix |
|---|---|---|
| 3 of the first 12 random schedules | An empty member waited for a leader to fetch the state, and the rebooted ones waited for its report | Fetch from any member |
| The simulation, about 1 seed in 250 | A floor came from uncommitted entries, whose only disk was then lost | Without a leader, poll again and lower the floor to the newest undamaged log |
| The simulation | With a removal in the log, a poll needed every voter, the removed one included | One change needs at most one more report |

## Model sizes

The search is exhaustive up to the bounds, and identifies states by 64-bit fingerprints. Each leader writes one entry. It
does not model the high-water mark, and its voters are fixed. A second search covers what a membership change adds: for up to seven voters, every sufficient round
meets every majority before and after one forgotten change, and one does not if pending changes are ignored.

| Members | Faults | Elections | States |
|---|---|---|---|
| 3 | One rollback | 3 | 3,987,332 |
| 3 | A rollback and a restart; floors may be lowered | 1 | 1,264,192 |
| 3 | Two empty disks | 2 | 4,032,532 |
| 4 | One rollback | 2 | 3,578,332 |
| 5 | One rollback; floors may be lowered | 1 | 681,761 |
| 3 | Two restarts and a rollback (`-recovery.long`) | 1 | 45,998,779 |
| 5 | One rollback (`-recovery.long`) | 2 | 114,070,293 |

Five members with two empty disks did not finish in 15 minutes.

## A bare majority after an orderly shutdown

Three rebooted members of five used to wait for a fourth, even if every machine had been stopped in order.

| Option | Why not, or why |
|---|---|
| Trust a "stopped cleanly" marker | Copies are taken from stopped members, so they have the marker too |
| Members record each other's stops | A, D and E restart, commit and stop, and A returns with its earlier disk. B and C see exactly what they would see had A never restarted. No rule among the members alone lets any majority work |
| Deposit the mark with others when stopping | The last machine to stop has nobody to tell |
| The inode or change time of the marker | A snapshot of the volume keeps them |
| A seal that can be spent once, at registers on members and always-on peers | Chosen. The peers break the tie between two majorities that share only A. The seal names its own registrars, so no quorum is ever reconfigured |

The evidence is positive, a random value that the registrar still has, so a wiped one vouches for nothing. A seal must be spent even when
the mark or a poll verifies the member, or a copy from that stop would stay valid. That is its cost: a member that was stopped in order
needs half of the always-on peers or three other members before it votes, where the mark alone used to suffice. A cluster without
always-on peers writes no seal, because its registrars might never return.

The first version kept a peer as a registrar for an hour after it had ceased to be a witness, for shutdowns that begin with the peers.
The simulation changes which peers are always on, and 3 of 12 seeds then found too few. A new always-on peer now ends that wait.

`TestOnlyTheCurrentDiskIsProved` runs the real code against earlier copies, wiped registrars and late requests. It is random, not exhaustive.

## Limits

- After every member has rebooted, no disk is proved. Members wait 3 s for all voters and then rely on four of five. A
  commit is lost if two disks were rolled back unnoticed at once and its third holder stays away.
- Three of five after a power cut prove nothing: a copy from the middle of a run looks the same, unless a third party syncs with every
  commit. They wait for a fourth, or for `pumalo ring trust`.
- A seal gives a wrong proof if the registers that refute it were rolled back too.
- Restoring a virtual machine together with its memory also restores the mark, and is not detected.
