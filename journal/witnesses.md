# Current reads without a ring majority

## Problem

P5 says that reads continue without a majority, and users read by path. At afa10f0 every ordinary path failed with `EIO` four
seconds into an outage, so a render farm stopped. A survivor cannot answer by itself: it may lack the last commits, and the
others may be committing behind a partition. So it needs two things that Raft does not give it: every commit, and a tie-break.

## The protocol

`internal/ring/insync` states the rules, and [the architecture](../docs/architecture.md#reads-without-a-majority) has the times.
In short, no entry commits without every listed member, unless half of the witnesses have promised that member no more leases.
A listed member with most witnesses' leases therefore knows an upper bound of what is committed.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the in-sync set lives | A durable record on the witnesses, ordered by term and sequence; or an entry of the log | The log. It already orders and replicates, so a witness keeps one number for each member: the last set from which it is excluded. A deposed leader can only exclude, which is always safe, so witnesses need no terms, and a new leader calls them only if a member has failed |
| A witness's restart | Sync its record, and verify the disk with a high-water mark or a leader; or store nothing | Nothing. A set lists incarnations, and a new one grants no lease. Empty, old and full disks stop being cases, and a failover has no sync on a workstation's disk. The cost: current reads stop if most witnesses restart during the outage |
| Whether a restarted witness counts | It abstains; or it counts toward an exclusion | It counts, after one lease period, because it proves that the listed run is dead. Otherwise a power cut of the whole studio would need all five members before any write |
| A listed member's acknowledgement | After its sync; or from memory | From memory, since a restart unlists the member anyway. A commit then waits for the slowest link, not for the slowest of five disks |
| Where a commit is held back | Before the leader applies or answers; or before the Raft library sees the acknowledgements | Before the library. The commit index also leaks through followers, the stored hard state and history reads, and each would need its own check |
| Dropping a member without witnesses | A separate rule for all members together; or each member is also its own witness | Its own witness. A standby needs that lease too, so one call to a restarted or slow member excludes it |
| A standby's leases to peers | Revoke them; or let them expire | Expire. The first commit after an outage waits up to 330 ms more, and a standby keeps no table |

Those alternatives were reasoned about, not built.

## A commit in flight

A survivor that has an entry, and has not heard that it is committed, cannot tell whether the dead leader acknowledged it. At
30,000 commits a second that is the normal case.

| Option | Why not, or why |
|---|---|
| Block what the entry changes | It is the fallback. A directory in flight blocks its whole subtree, because a path walk and `stat` send the same request, and the times differ. No commit index is current, so `pumalo run` cannot start |
| Acknowledge only after the members know of the commit | One more round trip in every commit |
| Ask the writer whether it was acknowledged | Any reader of the leader may have seen the entry too |
| Commit it, and have the witnesses bind the next leader | The witnesses would have to be durable, and elections would depend on them |
| Confirm an entry only after the leader has synced it | Chosen. Two survivors and the dead leader's disk are then three of five, so whatever both have confirmed is committed in Raft's sense, and what one has not confirmed was never revealed. The leader's notice and the confirmation take the round trip that the followers' acknowledgements take anyway |

## What the model missed

The first model had 19 rules and no stale read. The random partitions of the real code then found one, in about 1 run of 150.
Two standbys committed an entry that the leader had synced. That leader still had a majority, but reached no witness, so it could
not commit, and went on answering with the old version. The model had no reads at the leader, because those seemed unaffected.

The survivors are too few to depose the leader, so the fix uses time: the leader treats an entry as undecided from 300 ms after
its sync until it has applied it, and a standby starts 330 ms after its last confirmation. The same rule covers a leader whose applier
stalls. The model now has the leader's reads and both halves of the rule, and `TestLeaderHidesNoCommitThatStandbysReveal` fails without it.

## Other wrong guesses

| Guess | What happened |
|---|---|
| Stopping a whole cluster in order needs nothing new | The stopped peers were still the witnesses, so a majority that was started alone could not commit. A stopping peer now has itself replaced |
| That replacement is then enough | Members store their commit index only with the next entry, so after a restart the old set applied again. The leader now appends an entry after each set |
| And that is enough for any shutdown | Peers that stop together with the members have nobody to replace them. With 8 witnesses and 3 always-on peers, four of five members could not exclude the fifth. No message at the stop can help, because the last member has nobody to tell, and looks like a standby beyond a partition. The always-on peers are now at least half of the witnesses, which also covers a power cut. The cost is that a standby needs one of them. No rule of the model changed: it allows any witnesses |
| Refusing the commit refuses the write | `echo x > f` succeeded, because its `open` now worked and the shell ignores the result of `close`. Opening for writing now needs a leader. So does a restore that changes nothing |
| The library's transfer of leadership still works | It waits for acknowledgements, which are held until the leader's own stalled sync ends. The leader now tells a follower to campaign |

## What it costs

`pumalo bench ring` on an idle 32-core machine with one disk, 94f0f43 against 4690e67 with 15 witnesses, three alternating runs.

| | Before | With witnesses | Medians |
|---|---|---|---|
| One caller's commit, ms | 1.16, 1.03, 1.10 | 1.30, 1.33, 1.35 | +21% |
| One caller's read, ms | 0.23, 0.22, 0.22 | 0.23, 0.23, 0.23 | |
| Most commits/s, thousands | 243, 284, 274 | 234, 247, 242 | -12% |
| Reads/s, millions | 1.41, 1.45, 1.37 | 1.37, 1.37, 1.38 | -2% |
| 150,000 commits/s for 15 s, 2 million identities: p50, ms | 5.6, 5.6, 5.4 | 6.2, 6.8, 6.3 | +13% |
| Their p99, ms | 19, 28, 27 | 155, 28, 31 | +13% |
| Write pause, leader killed, ms | 23, 28, 35 | 40, 27, 30 | +9% |
| Write pause, leader stopped, ms | 743, 735, 743 | 735, 743, 743 | |
| One caller's `chmod` on separate machines (7a54f0f against 6fe3872), ms | 12.5, 12.2, 12.2 | 13.0, 12.8, 12.5 | +4% |

The aim was 10%, and one machine misses it for commits. The guess was that the notice and the confirmation hide behind the followers'
syncs, which start half a round trip after the leader's. The likely reason why they do not is that the syncs of one disk end together,
which leaves a whole round trip to the slowest of four after them; that was not isolated, and neither was the p99 of 155 ms.
Confirming on receipt would hide it, but then a leader that dies during its sync leaves an entry that nobody can decide.

## Write availability

`go test ./internal/ring -v -run WriteAvailability -ring.availability-trials 200`, on the fake clock. One random member of five falls
silent, and at the same instant each of 15 witnesses does with some probability. The mean pause includes the failures of the leader.

| | Failures that block writes | Mean pause of the others, ms |
|---|---|---|
| No witnesses | 0 of 200 | 138 |
| No witness fails | 0 | 255 |
| 10% of them | 0 | 252 |
| 30% | 7 | 254 |
| 50% | 99 | 263 |
| 70% | 191 | 315 |

On separate machines a killed follower costs at most 33 ms, and a stopped or cut-off one 141 to 166 ms, where it cost nothing before.
Only failures within about two seconds of each other combine, because the ring replaces absent witnesses and drops an absent member.
So what blocks writes is one event that takes a member and most always-on peers, such as a rack's power, or a partition with most
witnesses on the minority's side. Those are the cases in which that member may be answering reads. `pumalo ring confirm-stopped` is the way out.

## On separate machines

[The figures](#loads-without-a-majority) show loads continuing with p99 at most 1.33 times normal after a kill.
In the run with stopped members a commit was in flight, and both survivors committed it 0.3 s after they became standbys.

One load of 672 in the four runs with kills took 4.3 s, and at least two in the run with stopped members took over 16 s. All were in the class
of loads on the mount that saves their shot. The times match a save that waits for the refusal, or for the outcome of its commit. Refusing
as soon as there is a standby would shorten the first, but would fail saves during every slow election, so it was not done.

## Loads without a majority

32 four-core peers and five two-core members on separate virtual machines, with a round trip of 2 ms. Three members fail a few
seconds into each run, for 20 s. A run has 168 loads, of which none failed or was stale; the saves of those 20 s were refused.

    pumalo bench shot-load --shots 8 --large-shot-files 0 --rate 6 --save-rate 20 --duration 30s --publish-interval 0 --max-file-size 32MiB

| Load time, ms | Median | p99 | Slowest |
|---|---|---|---|
| No failure | 192 | 553 | 570 |
| The leader and two followers killed | 142, 160 | 678, 631 | 4,305, 641 |
| Three followers killed | 161, 169 | 628, 735 | 683, 776 |
| The leader and two followers stopped | 193 | 16,722 | 18,619 |

Every load over 1.3 s ran on the mount that was saving that shot. A save waits for 4 s before it is refused, or until `timeout` if
its commit was in flight, and holds its file or directory on that mount meanwhile.

| A follower is | Slowest `chmod` of a loop, three failures, ms |
|---|---|
| Killed | At most 33; the median call takes 13 |
| Stopped | 141, 166, 153 |
| Cut off | 164, 165, 156 |
