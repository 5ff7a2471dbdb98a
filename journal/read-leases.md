# Read leases

## Problem

Every path-based call must be confirmed by the ring. A linearizable read costs one round trip to the leader and two
witnesses, and a shot load makes about 1,500 of them, one after another. A loopback round trip is about 90 us on an idle
machine, so that is at least 135 ms of each load, and much more when the processes wait for a core.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Length | 10 s, as in Chubby; or well under a second | 300 ms. A dead holder then delays a save by at most 330 ms. The cost is a renewal every 100 ms, and only while the peer reads |
| After a lapse | Drop everything; or send all pointers for revalidation; or keep the session at the leader | The leader keeps the session and queues its revocations. The next ordinary read returns them, which revalidates everything in one round trip. That is what makes a short lease cheap |
| Quorum check | A separate renewal protocol; or part of each read | Part of each read, which already has one. Leases add one method, the revocation |
| The writer's own lease | Revoke it like any other; or let the writer track it | The writer tracks it. A save nearly always follows the writer's own lookup, so revoking would add a round trip to almost every commit and another to the next lookup. After a commit with an unknown outcome the peer abandons all its leases |
| Busy pointers | No lease on a recently changed pointer; or count revocations | Count them: at most 8 rounds a second; a directory is then [leased in parts](partial-leases.md). Refusing by age would exclude a just-published shot, which needs leases most |
| Partly leased path | Read only the missing pointers; or all | All. The answer then has one commit index, so a second run is final and a busy directory cannot starve its readers |
| Leader's memory | A bit matrix of hashed identities; or exact lists | Exact lists, with a limit. With 2^20 slots, a peer with 50,000 leases would be called for 5% of all writes |

The rejected options were reasoned about, not built.

## What they gain

Commit f90d06d, idle 32-core virtual machine, 64 peers and 8 mounts, 10 loads/s and 20 saves/s, three alternating runs.
p50/p99 in ms.

| | Warm load | Cold load | Just published | Save |
|---|---|---|---|---|
| Linearizable reads | 2013/2429, 1390/1830, 1314/1636 | 2151/2598, 1428/1808, 1344/1641 | 2044/2520, 1408/1755, 1337/1608 | 16/44, 12/33, 12/41 |
| Leases | 250/398, 225/335, 195/308 | 296/440, 260/468, 237/429 | 380/504, 362/483, 345/437 | 10/28, 10/39, 9/21 |

The estimate above was far too low: a lookup that asks the ring took 600-990 us, and a leased one 9-18 us. Saves were
expected to get slower, and got faster, because they also make lookups.

## Write-heavy traffic

Commit c13e69d, on 12 cores of a machine whose disk other work shared: `pumalo cluster up --peers 16 --mounts 9`, with and
without `disable_read_leases`. Three alternating runs, each on a new cluster, had no wrong answer or error. Eight mounts ran

    pumalo bench shot-load --rate 10 --save-rate RATE --duration 8s --shots 4 --warm-up \
        --max-file-size 1MiB --large-shot-files 0 --publish-interval 0 --history-directory

The saves go to 32 files that the loads read. A run has 76 loads, so their p99 is the slowest.

| p50/p99, ms | Leases | Linearizable reads |
|---|---|---|
| 20 saves/s: load | 112/155, 127/168, 116/155 | 1186/1826, 1272/1755, 1429/2120 |
| 20 saves/s: save | 9.7/21, 11/25, 9.4/23 | 13/28, 14/36, 15/32 |
| 500 saves/s: load | 499/783, 584/891, 468/752 | 4839/6618, 4839/6760, 4794/6694 |
| 500 saves/s: save | 20/362, 21/375, 17/239 | 33/3449, 36/3428, 35/3435 |
| Only saves (`pumalo bench saves --duration 4s`) | 18/36, 20/39, 16/45 | 21/41, 18/42, 20/37 |
| Their rate per second | 3,363, 3,164, 3,590 | 2,969, 3,281, 3,153 |

At 500 saves/s the ninth mount also called `stat` on the shots' files in a loop. Saves of one file wait for each other, and
that wait counts, which lengthens their tail. Without leases the cluster did not keep up with the loads.

Revocations could have made leases lose here, but they lost on none of these workloads. With only saves the two are within
the noise. Leases stay the default.

## A dead holder

On the same clusters, the ninth peer called `stat` on a file for 150 ms and was then stopped or killed, and another peer saved
the file at once. Each figure is the median of five saves, or one save for the kill.

| One save, ms | Leases | Linearizable reads |
|---|---|---|
| The holder runs | 5.4, 5.4, 5.0 | 4.6, 5.1, 5.3 |
| The holder is paused | 272, 273, 270 | 5.7, 4.8, 4.5 |
| The next save of that file | 8.6, 5.0, 3.5 | 3.6, 4.4, 4.5 |
| A file in a directory that the paused holder never read | 5.9, 5.1, 7.5 | 6.0, 7.2, 7.0 |
| The holder is killed | 281, 280, 281 | 4.6, 14, 6.4 |

That is the price of leases: the rest of one lease, once. A first version of the fourth row used a file in the same
directory, and took 278 ms, because a peer fetches and leases a directory's pointers together.

For the tail, the shot load at 20 saves/s ran while the ninth peer, which called `stat` on the shots' files in a loop, was
paused four times for one second. It also holds blocks.

| p50/p99, ms | Leases | Linearizable reads |
|---|---|---|
| Load | 138/248, 129/232, 129/515 | 1357/2425, 1457/2230, 1395/1918 |
| Save | 13/545, 12/512, 12/372 | 17/302, 15/512, 16/81 |

The slowest load took 1.6, 1.4 and 3.3 times as long as without the ninth peer's reads and pauses. A load never waits for a
revocation; it reads the changing pointer from the leader. The 515 ms was not diagnosed. The slowest save took 512-517 ms
without leases too, so a paused peer has another cost, which was not isolated.

## Revocations of a busy pointer

Each swap used to copy all revocations that its identity had collected while it was continuously changing, and to take the
table's mutex for each. Batches now share the list, drop its completed prefix, and skip completed revocations under one
lock. The gain was not measured.

A run with 500 peers on separate machines showed another cost. The leader first dials a holder at its first revocation, which
took 96 ms on average. Dialing when the session starts would take that off the save's path; it was not built.

## Failover: a wrong guess

The first version replicated nothing, and a new leader simply waited 330 ms before its first swap. That seemed
acceptable, since it is within the target for a failover, half of etcd's write pause. The failover tests disagreed: the wait also applied to planned handovers, so each
step of a rolling restart stalled all saves.

| Write pause, fake clock, 0.4 ms round trip | Without leases | Waiting for expiry | Reclaiming |
|---|---|---|---|
| Leader killed | under 100 ms | 334 ms | under 30 ms |
| Handover after a follower lost its log | under 100 ms | 322 ms | under 100 ms |
| Leader cut off | under 1 s | over 1 s | under 1 s |

"Under" is the limit that the test asserts. The log now carries a roster of the peers that read in the last few seconds.
A new leader calls each of them, and waits for expiry only if one does not answer. A peer that starts reading after an
idle period makes linearizable reads until its roster entry is applied, which takes one commit.

## A hole found in review

Waiting for revocations could at first be canceled with the request. The identity then had no recorded holder and no
pending revocation, so the next change passed at once while an unreachable holder still used its lease. The wait is now
not cancelable, and `TestUnreachableHolderDelaysOnlyItsPointers` covers it.

## Holds across a failover

A new session dropped the old one's entries with their hold times, so a peer acknowledged a new leader's reclaim while its
kernel still held a directory's name. Delaying that acknowledgement would add up to 200 ms to every failover. Instead only
batches that move or remove a directory wait, until 330 ms after the election. `TestHoldOutlastsAFailover` covers it.

## One slow holder delayed every save

A peer had two commit batches in flight, and the leader held a batch until the last revocation of any of its transactions. Two saves of files that a
stuttering peer had read therefore blocked all others of that writer.

| Option | Verdict |
|---|---|
| More batches in flight | With 32, a busy peer hardly shares requests, and a transaction still waits for the others in its batch. Tried earlier on 245 machines, it gained nothing by itself |
| The leader commits the unblocked part of a batch | The batch is the unit of retry, so every member would have to record a partial result. That needs a format level |
| Pace batches by time: with n in flight, the next follows after n times 0.5 ms | Chosen. No batch waits for an answer, and n grows with the square root of the latency |
| The leader answers, after 10 ms and without effect, which holder each transaction waits for, and the peer regroups them | Chosen too. It costs a round trip, and only for a mixed batch. A repeated batch is never split, since its first attempt may have been applied |
| No new leases for a holder that answers late | Only on what was revoked from it, for 10 s after a second answer later than 100 ms. The slowest machines set a load's p99, and without any leases each of their calls would be a ring read |

A holder was stopped for 250 ms of every 300 while it read four files that another peer kept saving. Eight peers, one run each, on a machine with a
load average of 140. The three changes were not timed apart; each has a test on the fake clock.

| p50/p99, ms | 62e90e5 | Now |
|---|---|---|
| A save of a file that nobody reads | 222/308 | 5.8/40 |
| A save of one of the four | 108/438 | 5.9/179 |

`pumalo bench ring --phases commits --duration 4s --identities 50000`, alternating on that machine, gave 77,400 and 69,200 commits a second before, and
79,800 and 79,900 after, at 13.3 and 12.5 against 12.8 and 12.6 µs of the busiest member's CPU for each. Its p99 was 65 and 69 ms against 72 and 79.

With hundreds of peers this sent the leader too many requests, so it now [sets the interval](leader-request-rate.md). Another cost: while the leader is silent, more transactions are sent, so more of those whose callers time out have an unknown outcome.

## Slow calls added load

- A call that took 200 ms started probes of every member, at intervals from 2 ms, and again for each such call. They now start at 50 ms, and slow to
  150 ms while the leader answers them. The pause in commits was 33 ms before and 31 after with the leader killed, and 743 and 719 with it paused (medians of three).
- A read whose followers were 3 ms late asked the leader to confirm its term. That is now limited to one read in 20, with a burst of 8; the others wait up to 200 ms.

Not built: a renewal that the leader confirms through its own heartbeats, instead of two probes by the peer. It would save a reading peer 20 small calls a second.

## Do the tests notice?

Four faults were planted, one at a time, and each failed a test in `internal/ring/lease_test.go`: installing a grant that
was revoked in flight, not waiting for the previous term, using a lease during the peer's own commit, and keeping leases
after an unknown outcome.
