# A directory's owner, and lookups that the leader confirms

## Problem

495 machines saved 330 frames a second into one directory, at 1.39/2.26 s. Its batcher, the directory's overlay root, made 153 attempts, of which 60 conflicted. It also answered a summary for
each lookup, and [could not be replaced](bugs/slow-batcher-is-not-replaced.md).

**The conflicts.** Other peers committed 21 batches directly in that run, and made about 760 failed attempts. Each direct commit fails the batch that is committing, and the one that was stored on top of it.
So 21 explain about 42 of the 60, where we had counted one for each; the rest was not traced. By reading, a peer went direct whenever its own mark of contention, which lasts 2 s, had expired or was not yet set. With the changes below, 5 of 719 attempts conflicted on
64 machines, and 2 of 2,270 with 32 mounts on one. We have not repeated the run on 495.

## The owner

The leader keeps a table in memory. A peer claims a directory after two conflicts, and the owner renews that three times in 500 ms while several peers use it.

| Question | Options | Chosen, and why |
|---|---|---|
| How competitors learn of it | Refuse their transactions; or name it in the answers to reads and commits | The answers. A writer looks its name up first, so it knows before its first attempt, at no cost. A refusal would have to split shared requests. The two polls of the batcher are gone |
| Who judges it slow | The origins; or the owner | The owner, when an operation has waited 400 ms. An origin with a bad link would otherwise seize the directory |
| The successor | The first to ask; or the least loaded | The origin with the lowest load average for each core, of those that have been waiting. The first owner is the first to ask |
| When every owner is slow | Keep replacing; or back off | The time for which a slow owner is kept doubles, from 0.5 to 8 s. A silent one always goes after 0.5 s |

With every commit delayed by 700 ms, 30 writers on five peers made these numbers of failed commits in 40 rounds:

| Version | Failed commits |
|---|---|
| The first | 905 |
| A former owner hands its own operations over; renewals do not wait for each other, and continue while operations wait | 100-455 |
| Any direct attempt yields as soon as another owner is known; and the test's writers no longer wait for each other | 35-62, or five for each change of the owner |

## Lookups

A frame has four lookups of names that are about to change, so leases on classes would only make the owner wait for their revocation. Each lookup asked the ring and the batcher.

| Option | Verdict |
|---|---|
| The owner answers under its lease on the pointer | Not built. At 2,000 frames a second it adds 8,000 calls to its 6,000, on two cores |
| Answer "no such file" without a read before an exclusive create | Not built. It removes one of four, and depends on reading the caller's system call |
| **The leader confirms that a name has not changed since the reader's version** | One read, no fetch, and no owner |

Transactions list a 32-bit hash of each name. The leader numbers the versions that it sees, and keeps the last number that touched each of 2^20 slots (4 MiB for all directories). A fact such as "B differs from A only
in these names" is true whether or not B commits, so the table needs no term, no commit result and no replication. A swap without a list breaks the chain, and a collision costs a fetch.

The rename's source is the one name that has changed since the writer's version. So the owner's reply names the version with that entry, and the writer has the name confirmed from there. Such a lookup also declines
the lease on the file: the owner's rename would wait for its revocation, at the slowest of the batch's origins.

A batch of four forwarded operations or more now also keeps the directory's pointer unleased for 750 ms. By reading, one batch that took over 125 ms let every reader lease it again. That was not measured by itself.

## What each gains

`TestFrameModel -frames.peers 128`, 5 s on the fake clock. Frames a second, and p50/p99 in ms; one run each. The model has no summaries any more, so the first row fetches each new version.

| | No stutter | `-frames.stutter 100ms` | Messages of fetches and the swarm for each frame |
|---|---|---|---|
| No names are confirmed | 628; 175/458 | 318; 351/901 | 33 |
| Unused names only | 726; 165/335 | 377; 321/744 | 6 |
| Also the writer's own | 805; 152/261 | 396; 278/729 | Under 1 |

A local cluster of eight mounts was upgraded in steps, on a loaded machine; `bench frames --duration 4s`, one run each. It found no wrong answer, and `fsck` no problem.

| | 62e90e5 | Half of the peers | And the ring | All | 30 s later |
|---|---|---|---|---|---|
| Frames; p50/p99 in ms | 316; 101/176 | 242; 119/315 | 309; 71/432 | 595; 51/105 | 866; 36/66 |

## Where the time goes on 64 machines

Two cores each, and a round trip of 3.3 ms. Two runs gave 361 and 312 frames a second, at 164/369 and 193/371 ms. The limit is 27 ms without syncs. The writers' loop is closed, so these are bound by latency. The first run:

| For each frame | Count | ms each |
|---|---|---|
| Calls of the owner | 3 | 29.9: half a batch of waiting, 9.8 to store, 6.3 to commit, and the round trip |
| Stores by the origin, in sequence: three predicted roots, the data and the saved root | 4-5 rounds | 8.2 for one copy |
| The save's commit | 1 | 6.5 |
| Linearizable reads, with those of the benchmark's read-backs | 5.4, from 17 on 495 machines | 2.5 |

A later build on other hosts gave 290 frames a second, at 204/413 ms. Its commits took 12.6 ms, which we did not trace. In its peak a frame took 0.31/0.68 s.

In the second run, the owner's peer used 4.75 CPU seconds for 9,552 operations in 714 batches, and other peers about 2.3. That is **0.25 ms for each operation**, without the machine's tunnel. By its profile, the batches take
0.07 ms of that and the handlers 0.06. Most of the rest is the reading and writing of messages, 4,800 stores among them.

## What stands in the way

At that cost two cores commit at most 8,000 operations a second, and perhaps half of that beside the tunnel, which is 1,300 frames. Larger batches will cost less for each operation. **We have not measured
the ceiling**: 64 writers do not reach it. If it is the limit, these are the next steps:

| Step | Effect | Cost |
|---|---|---|
| Origins send through 16 collectors, which bundle operations and replies | A tenth of the owner's packets, with no new format | A round trip, and a slow collector delays its origins |
| Shards: a root that rarely changes lists 16 pointers, each with the names of some hashes, a log and an owner | Sixteen times the ceiling | A rename across shards swaps two owners' pointers, so the hash must ignore suffixes or such renames conflict. Listings merge all shards. Times, `rmdir`, reads by version ID and every walker change |

The simulator's scenario `directory-owner` checks all of this under faults. [Testing](../docs/testing.md#planted-bugs) lists the planted faults that it finds.

## An independent test

An independent tester (a model) ran five ring members, seven peers and six mounts as processes on one loaded machine. Up to 24 writers created, renamed and removed names in a directory of 4,000 entries,
and looked each up on two mounts afterwards. Six more raced for the same exclusive create, `mkdir` or removal, and one changed the directory's mode. Five of the six runs relayed every small request of the new code, and in one the owner merged only logs of over 60 KiB. Their actual length was not measured.

| Runs | Result |
|---|---|
| Three with 64 faults: the owner, the leader or a follower was killed, paused or cut off one way | No stale lookup or listing, no lost or repeated change, no second winner |
| Three rolling upgrades from 62e90e5: in random order, alternating with a new leader and old followers, and members first | The same. The level rose to 4. The last two compared the older files and snapshot with their sources, and found them whole |
| After each: a collection, a kill of all nodes, `diff` of snapshots, `fsck`, `log`, two purges and a quota | No fault. `diff` omitted a few names whose inode number or time differed: replaced empty directories, as documented, and two files that had probably been renamed and renamed back |
| A leader that confirms every name, to check the checker | 91 violations in a run with 8 s of faults |
| 50 seeds of the simulation: 24 with `directory-owner`, and half of all with every small request relayed | All passed |

The six runs had 15,500 acknowledged changes and 41,000 lookups. The writers waited for their checks, so batches were small. Six lookups got `EACCES` just after the directory was opened, which is
[a known bug](bugs/opened-directory-briefly-refuses.md); a test of that alone gave 1 of 53, and 2 of 53 on 62e90e5. None passed a closed directory.

The replaced tests were checked with planted faults:

| Planted fault | Test | Result |
|---|---|---|
| An origin repeats an operation under a new request ID | `TestOperationsApplyOnceWhenOwnerRepliesAreLost` | Fails 10 of 10 |
| The owner ignores the lock session, or a batch its guard | `TestFencedOperationsFailAloneInBatches` | Each fails 8 of 8 |
| Origins compete with an advancing owner | `TestOriginsDoNotCompeteWhileEveryCommitIsSlow` | Fails 5 of 5, with 1,071-1,172 failed commits. The bound is 200, and correct code has 57-64 |
| A former owner does not yield | The same | **Passes**, with 67-89. That costs only time |
| The leader confirms a changed name | `TestContendedLookupsFollowEveryAcknowledgedChange` | Fails 4 of 4 |
| A creator's own entry is not checked; or names are confirmed across a change of mode | The same | **Passed.** `TestCreatorSeesAnotherPeersChangeOfItsNewName` and `TestContendedLookupsFollowAChangeOfMode` are new, and fail 5 of 5 |
