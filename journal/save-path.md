# The save path

[deferred-creates.md](deferred-creates.md), [commit-chain.md](commit-chain.md) and [busy-directories.md](busy-directories.md) continue this entry.

## Roofline

One transaction is three sequential round trips (holders, leader, followers) and two sequential syncs (holders, log).
Neither `create` nor `close` may return before its own transaction, so a new file costs two.

| For one create, write and close | Count |
|---|---|
| Sequential round trips, and syncs | 6, and 4 |
| Blocks | 3, and one more for each level of a large directory |
| Syncs in all, without batching | 9 on holders, 10 on ring members |
| Messages, without batching | 18 with holders, 4 with the leader, 32 within the ring |

With a 90 us loopback round trip and a 155 us sync, the floor would be 1.2 ms. That was a wrong guess for one machine:
the holders and the members sync at the same time on one virtual disk, and their metrics showed a mean of 0.6-0.8 ms.
The floor there is about 3.2 ms, and we measure 4.9-6.2 ms. MooseFS with sync takes 3.6-4.4 ms, because it replicates
no metadata. So twice its rate, the target, is out of reach on a shared disk. On separate machines with a 2.2 ms round trip and
a 0.4 ms sync, the floor is 15 ms and we measured 25-28 ms; each step waits for the slowest of several machines.

The profiles are flat. System calls take 25-36% and the scheduler 17-30% at low load; no function of ours is above 5%.
CPU follows the number of messages, so it falls with batching.

## Each change by itself

Sixteen 8-core virtual machines each ran a local cluster with every variant, in rotated order: `pumalo bench create
--duration 2s`. Ratios to the same machine's baseline: median (range). The machines were noisy, and every range includes 1.

| Variant | Creates/s, 1 thread | Creates/s, 16 threads | CPU per create, 16 threads | Kept |
|---|---|---|---|---|
| One request of small blocks in flight for each holder, not eight | 1.10 (0.82-1.49) | 1.21 (0.92-1.56) | 0.84 (0.65-1.10) | Yes |
| Grow a new goroutine's stack in one step | 0.99 (0.72-1.32) | 1.13 (0.88-1.33) | 0.93 (0.76-1.13) | Yes |
| Delay Raft's commit notices for up to 5 ms, to join the next entry | 1.07 (0.74-1.73) | 1.07 (0.88-1.30) | 0.95 (0.81-1.18) | No |
| Eight commit batches and eight uncommitted entries in flight, not two | 1.11 (0.60-1.61) | 1.04 (0.76-1.59) | 0.98 (0.67-1.36) | No |
| One commit batch in flight | 1.08 (0.62-1.69) | 1.08 (0.84-1.74) | 0.90 (0.58-1.11) | No |
| `GOMAXPROCS=2` | 0.94 (0.72-1.24) | 0.94 (0.77-1.05) | 0.89 (0.80-1.09) | No |

The batch limits cannot affect one thread, so their 1.08 and 1.11 show the noise of a median. Stack copying fell from
7.6% of a peer's profile to about 2%. Delayed commit notices would widen the moment in which a lost majority leaves no
member that has applied the last acknowledged commit, which weakens P5. With one batch in flight, a commit that waits
for a lease would delay all the peer's others. One request for each holder sometimes cost a lone save a second round
trip, so an upload that finds the queue idle now sends its first three blocks at once.

Across 16 separate machines, `bench saves --threads 512` gave 11,800-18,000 saves/s for the variants tried there, one or
two runs each, and 18,000 for the one baseline run that finished within the time limit. None was a gain.

Three later changes affect different workloads. They were measured together with the two above on a quiet 32-core
virtual machine: 5 members, 8 peers, three alternating runs, 2 s phases, and Go's `net` source tree (442 names).

| Load | Before | After | Change that it shows |
|---|---|---|---|
| `create`, 1 thread, per second | 179, 159, 179 | 200, 157, 196 | |
| `create`, 16 threads, per second | 1,606, 1,504, 1,620 | 1,654, 1,587, 1,609 | |
| The same, CPU ms per create, verification included | 6.5, 6.4, 6.0 | 5.5, 5.6, 5.4 | Batching and stacks |
| `saves`, 512 threads, 8 mounts, per second | 13,900, 15,500, 17,000 | 18,500, 14,900, 17,300 | |
| `tar x`, s | 4.3, 4.4, 4.1 | 3.6, 3.9, 3.7 | An unchanged owner commits no version |
| `cp -a`, s | 3.7, 4.1, 3.4 | 3.2, 3.6, 4.0 | |
| `rm -r`, s | 1.2, 1.5, 1.2 | 1.1, 1.1, 1.1 | |
| `shared-directory`, 8 mounts, per second | 909, 1,001, 1,024 | 1,033, 935, 989 | Lookups at the batcher: no gain on loopback |

Evicting a replaced version's decoded blocks cut a writer's live heap after 5,700 creates from 233 to 166 MB, and the
garbage collector's share of its profile from 4.4% to 3.3% (one run each, shared machine).

## One directory

**The kernel serializes creates.** It holds a directory's lock from the lookup until the reply to the create, so each
mount has one create in flight however many threads it runs. The rate is the number of mounts divided by that time.

**The lookup under that lock** met a new directory version each time, and fetched one block for each B-tree level. The
batcher has those in memory, so it now makes the linearizable read. On 16 separate machines: 371 creates/s before, 558
after (one run each, and the second also had the stack change and two requests for each holder).

**A collapse.** With 64 mounts on one machine the rate was 100-160/s in five runs of six. A peer that writes without
pause always holds the current version, and commits in three round trips. A peer that has just lost needs at least four.
So the winner never saw a conflict, and the batcher never won. After one second every origin gave up on the batcher and
retried by itself, without limit. Now a direct writer asks the batcher about contention after one operation in 8, and
an origin returns to the batcher after two conflicts. `TestUninterruptedWriterStarvesNoOtherPeer` fails for all 15 other
peers without the poll. A first version polled half as often, and never after a timeout; on 64 machines one run then
still had a single winner for 4 s. With the final version, four consecutive 4 s runs on 64 mounts of a heavily shared machine
gave 684, 1,593, 2,355 and 2,397 creates/s; two such runs had given 508 and 43 before. See also
[separate-machines.md](separate-machines.md).

## 500 writers

With 500 peers on 125 two-core machines, the batcher sent 17,800 requests to holders for 9,600 creates. It now passes the
blocks of a batch of 32 or more to its overlay neighbors, 16 at a time, and sent 1,000. The rate there went from 1,534 and
1,543 to 1,826, 1,586, 2,140 and 1,730 a second, in runs that did not alternate.

A trace also showed a batch of 55 to 77 creates losing 31 times in a row, for 4 s, to peers that each made their first
change directly. Each attempt stored all its roots again. A batch of creates now rewrites only the directory. When 125
peers each made one subdirectory at once, a forwarded `mkdir` took 427, 354 and 422 ms on average before, and 218 and 195 after.
In runs that also created the asset library it stayed at 275.

On 250 three-core machines, `shared-directory --threads 500 --duration 5s`, alternating:

| Variant | Creates/s | p99, ms | The same writers in separate directories, just before |
|---|---|---|---|
| Neither | 2,709, 2,391, 748 | 501, 554, 3279 | 8,149, 6,484, 8,130 |
| Merging | 2,584, 1,722, 2,115 | 545, 698, 524 | 6,414, 4,142, 5,977 |
| Delegation | 3,202, 2,412, 2,483 | 815, 956, 603 | 7,788, 6,707, 6,693 |
| Both | 2,725, 3,176, 2,424 | 506, 531, 669 | 8,441, 8,060, 6,711 |

Each variant ran with another `hot_blocks`. Neither gain exceeds the hosts' noise, which the last column shows. So the
guess that the batcher's requests were the limit was mostly wrong. **The limit is the time of one batch.** In a trace with
delegation on the two-core machines, about 220 creates took 5 ms to build, 50 ms until the slowest of their 800 copies was
synced, and 25 ms to commit. Batches run one at a time, so a create takes about two of them, and 500 writers with one create
each in flight reach 500 divided by that time. 5,000 a second needs 100 ms for the lookup, the create and the close, of
which writers in separate directories already take 55-70. The next step would be to store a batch while the previous one
commits.

Delegation showed no gain by itself, so commit c1b671b removed it. Its parent has the code.

## Where one writer's time goes

Five members and eight peers on four cores of a shared machine, from the RPC and sync histograms. Two alternating runs; an
earlier one, with the disk busier, took up to 2.4 times as long. On tmpfs a sync costs nothing, which bounds what any change to
syncing could gain.

| Load | Commits | On disk | On tmpfs |
|---|---|---|---|
| `create`, 1 thread, per second | 2 for each file | 173, 155 | 329, 251 |
| Its store request, and the sync in it, ms | | 1.0 and 0.7, 1.1 and 0.8 | 0.3, 0.4 |
| Its commit request, and the sync in it, ms | | 1.3 and 0.7, 1.4 and 0.7 | 0.6, 0.9 |
| `create`, 16 threads, per second | | 823, 873 | 1,179, 1,137 |
| `tar x`, 442 names, s | 1,349 | 5.0, 4.6 | 1.9, 2.6 |
| `rm -r`, s | 441 | 1.5, 1.5 | 0.7, 0.6 |

Of a create's 5.8-6.5 ms, its four requests take 4.6-5.1, and their syncs 2.8-3.0. Even free syncs would not give the target's 470 a
second on these cores. With 16 threads the cores are the limit. `rm -r` is at its minimum of one commit for each name.
`tar` makes a third for each, to set the mode, and that call may not return before it is committed either.

## Considered, not built

| Idea | Gain | Why not |
|---|---|---|
| Commit a create at its close | Half the transactions | `O_EXCL` and lock files need the name to exist when `open` returns |
| Store blocks and commit in parallel | One round trip and one sync | A pointer could name missing blocks. Recovering from that needs a ring that knows about blocks |
| Vary a nonce until a root's hash falls on chosen holders | One request for each holder and save | About as many hashes as there are peers, for each block |
| Answer a create's lookup with "missing" unchecked | Two round trips in a contended directory | A lookup does not say that a create follows |
