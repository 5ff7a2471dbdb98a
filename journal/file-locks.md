# File locks: fencing and the queue

## The problems

- **An expired lock was silent.** A save named its base version, which protects one file. SQLite also deletes its
  journal, and scripts rename a new file over an old one. Both succeeded after another peer had taken the lock over.
- **An expired session came back.** Renewals and lock calls wrote its record unconditionally.
- **Waiters polled**, every 100 ms each, through one mutex for each peer. A release queued behind all the polls.

## Fencing

The ring's only condition on a record is equality of its revision, and a renewal changes the revision.

| Option | Result |
|---|---|
| A new condition, "the record exists" | Not built. Members of two releases would apply one entry differently |
| A second record that a takeover deletes | Not built. An afa10f0 peer takes over without deleting it |
| Check the revision of the lock table | Not built. Every other reader's lock changes it, and a process may hold locks on many files |
| A write-once record for each renewal, so that no check races with one | Not built. It needs five records for each peer, and a slow upload still outlives its record |
| Check the session's revision; after a mismatch, read the record and commit again | Chosen. The ring is unchanged |

A missing record proves the expiry only because no session returns. The check is added when the transaction is sent,
after its uploads, so a renewal costs a repeated commit only if it falls within that round trip.

A batcher treats another peer's session in the same way. When one has expired, it builds the batch again and records
that operation as refused. An old batcher would ignore the new fields, so such operations have their own method ID.

A change whose outcome was reported as unknown could still commit after its owner's *unlock*, since the session lasts.
[A renewal before the unlock](bugs/change-commits-after-its-unlock.md) prevents that.

## The queue

| Option | Result |
|---|---|
| Waiters in the lock table | Not built. Every arrival would conflict with every other and with the release, and an afa10f0 peer deletes the table with its last lock |
| A lock manager at the file's overlay root | Not built. The queue would be lost with that peer, and 5% leave each hour |
| Watches in the ring | Not built. They need new members, and state that survives a failover |
| One record for each waiting peer under the table's key, and notifications between peers | Chosen. Arrivals never conflict, and one listing reads everything |

Each waiter holds an exclusive `flock` for 1 ms, on the simulated network with 0.1-0.5 ms delays and a fake clock
(`go test ./internal/filelock -run ManyWaiters -v`). "Before" is afa10f0 under the mount's polling loop in the same
workload. Counts are ring calls for each hand-over, in one run each.

| Peers × waiters | Reads before | Reads after | Commits before | Commits after | Simulated time before | After |
|---|---|---|---|---|---|---|
| 1 × 1,000 | 376 | 1.0 | 2.1 | 1.0 | 263 s | 2.1 s |
| 30 × 10 | 44 | 1.4 | 9.7 | 1.2 | 4.5 s | 0.8 s |
| 300 × 1 | 241 | 3.0 | 40.9 | 2.0 | 22.8 s | 1.5 s |

Arriving and then waiting for 2 s cost 50 reads for each of the 300 waiters before. It now costs 3 reads and 2 commits,
one of which creates the session.

| Removed by itself | 1 × 1,000 | 30 × 10 | 300 × 1 |
|---|---|---|---|
| Nothing | 1.0 reads, 0.9 KB | 1.4 reads, 6.2 KB | 3.0 reads, 108 KB |
| Committing on the last known records | 2.0 reads, 1.4 KB | 2.4 reads, 9.4 KB | 4.0 reads, 130 KB |
| Listing only the first of a peer's equal requests | 1.0 reads, 49 KB | 1.4 reads, 19 KB | 3.0 reads, 109 KB |

The bytes are all the peers' traffic for each waiter, arrival included. They grow with the number of waiting peers,
because every listing returns every queue. Only a new query in the ring could return just the first.

## Hand-overs within one peer

On 32 cores with a load average of 170, 1,000 `flock` waiters on one mount were not served in 10 s: only 689 were. Each hand-over
waited for a synced commit, 4.3 ms on average in another loaded run, although only the lock's owner changed. No other peer depends on the owner of a `flock` lock.

| Option | Peer's CPU seconds, before and after, in three alternating runs | Result |
|---|---|---|
| Encode each waiter once, not in every schedule | 2.7, 3.2, 3.2 and 2.4, 2.9, 3.1 | Dropped. The profile suggested it, but the elapsed time did not fall |
| Grant on the local clock alone | | Not built. A session that the ring has already expired would give a second holder |
| Read the session record instead of committing | 2.5, 2.8, 2.6 and 1.9, 1.7, 1.8 | Chosen. Commits for each hand-over fall from 1.0 to 0.00 with 1 × 1,000 waiters, and from 1.2 to 0.5 with 30 × 10 |

The order holds, because the records were read after the waiter's own commit, and so list every earlier waiter.
`fcntl` locks still commit: other peers use their owners to detect deadlocks.

## Fairness causes deadlocks

Linux grants a shared lock while a writer waits. In strict order, `flock -s f flock -s f true` hangs for good if a writer
arrives between the two. So a waiter that only blocked waiters delay must overtake them at some time.

The first rule let it overtake after as long as the writer had already waited. I expected the growing delay to drain the
readers. It does not: a reader that arrives at time t enters at 2t, so a steady stream only thins out, and the test's
writer still waited after three hold times. Readers now overtake together when the writer has waited 10, 20, 40, ...
seconds, and nobody enters in between.

Requests that cannot wait ignore blocked waiters, since POSIX allows `EAGAIN` only for a held lock. A stream of those can
starve a writer, as on Linux.

Deadlock detection follows the waiters on one file across the cluster, and across files on one peer. A cycle over both
several files and several peers needs a listing of all queues, so [only a periodic check](bugs/deadlock-across-files-never-ends.md) finds it.

## Checks

| Check | Result | Planted faults that it detects |
|---|---|---|
| Random calls against a sequential model: results, order, cancellation, `EDEADLK` | 150 seeds pass | Invisible locks; invisible queues; lost notifications |
| Commits under conflicting locks never interleave, through partitions, pauses, ring restarts and clock steps | 150 seeds pass; 199 holders were fenced | No session check; reviving renewals |
| The same in the whole-cluster simulation, with forwarded creates | 24 seeds pass | No session check, on 9 of 12 seeds |
| Real processes, with afa10f0 and new peers and ring members mixed; once, with a temporary mount adapter | 225 of 225 increments and 1,440 of 1,440 creates. After an afa10f0 peer's takeover, the old holder's `unlink` gave `EIO` | |

In the simulation, faults alone fenced no commit in 24 seeds: few last 20 s and hit a holder between two commits. Its
holders therefore sometimes delete their own session record.
