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
| Busy pointers | No lease on a recently changed pointer; or count revocations | Count them: at most 8 rounds a second. Refusing by age would exclude a just-published shot, which needs leases most |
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
expected to get slower, and got faster, because they also make lookups. Write-heavy traffic has not been compared.

## Failover: a wrong guess

The first version replicated nothing, and a new leader simply waited 330 ms before its first swap. That seemed
acceptable, since it is within T9. The failover tests disagreed: the wait also applied to planned handovers, so each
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

## Do the tests notice?

Four faults were planted, one at a time, and each failed a test in `internal/ring/lease_test.go`: installing a grant that
was revoked in flight, not waiting for the previous term, using a lease during the peer's own commit, and keeping leases
after an unknown outcome.
