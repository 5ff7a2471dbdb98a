# Replica placement and repair

## Problem

5% of the workstations leave each hour. Each block must return to three copies without the ring or a member list, at
under 1.5 times the lost bytes, and with few distinct holder sets (copysets). With 4,096 independent triples, 30
of 600 peers that switch off together make some bucket unreachable 37% of the time.

The figures are from `go test ./internal/replication -run 'Churn|Growth|NewCluster' -v -full-scale`: the real overlay,
store and replication code on a fake clock, network and disk. They are single runs unless two values are given.

## Who repairs

The first plan had a bucket's overlay root recruit replacements. A root knows only soft-state pointers, which outlive
their publisher by up to 12 minutes, and roots move under churn. It would have had to probe every holder itself. The
members must exchange digests anyway, so that exchange (the survey, every 5 s) became the failure detector, and the
oldest complete member recruits. The root only creates buckets that have no member. Repair by the root was not built.

## Copysets

Buckets with the same members move together. A group is halved only while it exceeds one peer's share of the buckets.

| Cluster | Buckets per peer, relative to the mean | Copysets |
|---|---|---|
| 600 new peers | 0.78 to 1.27 | 861 |
| Grown from 3 to 100 peers | 0.77 to 1.24 | 106 |
| 200 peers, each replaced once | at most 1.31; 1.29 | 354; 350 |

By calculation, 861 copysets lower the 37% to 9%. Growth from 3 to 100 peers copied each stored byte 2.8 times, where
0.97 would suffice, because each exchange halves a load. In return, the three first peers send only part of the data.
Groups never merge, so a cluster that shrinks keeps its copysets.

## Repair traffic

When a peer fails and an empty one joins, repair copies the lost bytes to some peer, and rebalancing then fills the
empty one. Two changes avoid the second copy, and each is nearly useless alone. With 200 peers, one replaced every 18 s:

| Variant | Copied / lost bytes |
|---|---|
| Underloaded peers publish a key, under which repair finds them | 1.98 |
| Rebalancing leaves a new peer empty for two grace periods | 1.79 |
| Both | 1.20; 1.10 |

Three copies existed again within 72 s, of which 60 s are the grace period. At 5% an hour, on 24 peers, the ratio was
1.12. A member that returns after it was replaced leaves the bucket with four members for a day, so that its next
absence costs nothing.

On 200 real processes (`go test ./test/churn -v -timeout 2h -peers 200`, one run of 62 minutes on a shared machine), no
save or read failed, all 6,805 files were intact, the 300 tracked files had three copies again within 86 s, and the
ratio was 1.17.

## What failed

- **The replacement resigned.** A donor first assigned the bucket and then marked itself as leaving. The recipient could
  survey in between, count four members, and resign as the newest. The donor now changes its state first.
- **Two copies in one zone.** A new member donated a bucket while its two known partners were one member and the peer
  that it was replacing. Only buckets whose last survey found exactly three complete members are donated now.
- **A false two-minute deficit.** The churn test counted copies only after each failure, so it joined two deficits when
  a repair finished between two samples. It now also counts just before each failure; the limit is unchanged.
- **Release without the releasing mark.** With that check disabled, five peers that release one block concurrently left
  one copy. `TestConcurrentReleasesLeaveThreeCopies` detects it.

## Buckets that lose all members

If all members of a bucket stayed away and something was written to it, new members took it over as complete. `status`
then showed no problem, and a read by version ID answered "not found". Reading the code showed two more ways to the same
state: a recruit whose last source failed, and a partial holder that found no member, each became complete after the
grace period. The difficulty is to tell a bucket that has lost its members from one that never had any.

| Option | Outcome |
|---|---|
| Compare bucket sizes, which are about equal | Not built: useless with few blocks, and the deficit fades as the cluster grows |
| A ring record for each recreated bucket | Not built: repair must work without the ring |
| "Some sampled peer started with buckets", which creation already used | Wrong both ways. A cluster whose peers never restarted counted as new, so even a reader's hint load recreated buckets; and a failed write on two peers, followed by a restart, made a new cluster count as old |
| A flag that every bucket has had a member, passed on in surveys; and a flag for each member that descends from the first ones | Chosen (`holdings/continuity.go`). It adds no message |

A returning holder must not resign or finish a drain before another member has caught up from it, or its blocks would
be handed over while the bucket stayed marked.

## Holders that return too early

That flag survived a restart. So a member that had left before the others, and returned while they were all absent,
denied the blocks that they had taken meanwhile: `status` showed no problem, and a read by ID said "not found".

| Option | Outcome |
|---|---|
| Warn whenever three enrolled peers are absent | Not built. It is complete, but under churn it is always on |
| A membership generation in the ring | Not built: repair must work without the ring |
| One fingerprint of the last member set | Not built. In an orderly shutdown one member notices a departure and another does not, so no two fingerprints agree |
| Each member stores the members that it last saw, and a closed set of them proves completeness | Chosen (`repair/continuity.go`). The ring is asked once for each departure, to tell it from being cut off |

The first version of the test for recreated buckets let the former holders return one at a time, and expected the first
to end the report. That expectation was the fault; they now return together.

Both marks can be false alarms: after the archive has restored a bucket, or when one machine does not return from a power
cut. At 5% churn the first happens about every 34 hours, which would teach administrators to accept losses blindly. Ending
the report when the restore ends would hide the blocks that were not archived yet. So one peer runs `fsck`, and ends it
only if no block is missing.

## Full peers

A full member downloaded each missing batch, failed to store it, and planned the same transfer in the next round. A
holder that handed over to a full member did the same in the other direction. Remembering the refusal for a minute still
sent 5 MB in five minutes in `TestFullPeersStopCopying`; asking for the free space first sends nothing.

`EIO` instead of `ENOSPC` (535 of 9,106 creates) did not come from the uploads, as first assumed. A directory's batcher
reported every failed batch as an unknown outcome, also one that had failed before its commit.

## Limits

A block that went to three substitutes, or to the members of a recreated bucket, is hidden without a report if they all
leave before another holder has it. Only `fsck` finds those, and a read [reports them as unavailable](lost-blocks.md). A bucket that was placed while a zone was absent moves into
that zone only through ordinary rebalancing.
