# Ring failover

## Problem

Every save waits while the ring has no leader. With the Raft library's own timer, a dead leader costs a whole election
timeout, and a shorter timeout causes elections under load.

## Design

- A follower whose connection from the leader closes campaigns at once. Pre-votes make a false alarm harmless, because
  the other followers still refuse.
- Members campaign 10 ms apart in the order of their IDs, so the first round does not split the vote.
- A silent leader is replaced after 14 ticks of 50 ms. Counting ticks keeps a paused member from blaming the others.
- A client whose call takes 200 ms probes every member, and moves its calls to a newer leader as soon as there is one.

## Measurement

The slowest commit of one caller around each failure, in ms. Five members on one otherwise idle 32-core VM, 50,000
identities, no lease holders; three alternating runs of three failures. etcd 3.7.4 had its default timeouts and a client that
retried after 50 ms.

| Leader | Pumalo, medians | Worst | etcd, medians | Worst |
|---|---|---|---|---|
| Killed | 39, 42, 40 | 58 | 1,051, 1,423, 1,158 | 1,569 |
| Stopped with `SIGSTOP` | 743, 743, 743 | 743 | 1,039, 1,039, 1,039 | 1,348 |

The second row is what a kill would cost without the early election. Its lead over etcd is only a shorter timeout. The pause
after a kill grows with the leader's memory; see `ring-state.md`.
