# The steps of a frame, and an owner that fails or falls behind

## Problem

245 machines saved 650-950 frames a second into one directory, and the aim is 2,000 from 495, with a p99 of 0.5 s. The writers' loop is closed, so the rate is their number over a
frame's time. A frame was four reads of the ring, three stores by its origin, three calls of the [owner](owner-throughput.md) and a save, all in sequence. The model had also never run with a failing owner.

Unless stated, figures are from `TestFrameModel -frames.mbit 500 -frames.earlier 120 -frames.slow 0.1`, one run each, after 1.5 s. It has a round trip of 3-5 ms, and charges no CPU time and no syncs.
On 245 peers the old code gave 1,280 there, against the real 650-950. **Nothing here has run on separate machines.**

## Fewer steps

| 245 writers | Frames a second | p50/p99, ms |
|---|---|---|
| Before | 1,280 | 178/433 |
| All changes | 1,558 | 144/370 |
| Without: an exclusive create makes no read, and a rename one for both names | 1,399 | 163/411 |
| Without: the batch's commit waits at the leader for the holders' [receipts](commit-chain.md). The next row's change needs this one | 1,494 | 151/388 |
| Without: the next batch starts as late as lets it be stored when its predecessor commits | 1,472 | 151/370 |
| Without: the directory's root prefers holders that the owner has measured | 1,520 | 147/362 |
| **495 writers**, before; all changes | 2,327; 2,868 | 196/468; 160/389 |

The rows differ by about as much as two runs do, except for the reads.

| 16 writers of 64 peers, with a mean pause of 0.5 s | p50/p99, ms |
|---|---|
| All changes | 91/149 |
| Without the fewer reads | 99/140 |
| Without: below eight operations in a batch the owner stores the files' roots, in the requests of the directory's | 104/154 |

A commit with one forwarded operation also waited for the leader's interval and a relay, as most of the peak's do. Beside 30,000 saves a second, with a round trip of 0.4 ms, it now takes 0.8 ms instead of 4 (`TestManyWritersShareRequestsWithinTheLeadersBudget`).
The cost is up to one unpaced request in flight for each contended directory.

**The lookups.** An earlier entry said that the kernel does not tell which call a lookup serves. But in a busy directory the peer already reads the caller's system call, for the [permission check](partial-leases.md) before each lookup.

| Lookup | Answer | Why it is right |
|---|---|---|
| The last name of an exclusive create | Unused, with no read | The create itself is decided by a commit. The path must provably end at that name. After one `EEXIST` the mount reads again for 10 s, or a program that polls a lock would commit for each attempt |
| A rename's source | One read for both names | The target's answer is from within the same system call |
| Both names of a rename with no read | Not built | The rename would have to try without replacing first, which costs a second commit whenever a frame is rendered again |
| A create with `O_TRUNC` | One read, as before | It must open a file that exists |

With 12 mounts as processes, a frame made 2 reads instead of 4, and about 2 fewer requests of stores.

**A wrong turn.** With receipts the next batch first started as soon as the commit was sent. Where a commit takes longer than a store, the batch then only waited longer for its predecessor: in one run with real processes a call of the owner took 27 ms, against 24 before.
The delay now follows one bit for each batch: whether its blocks were durable when its turn came.

## Three collapses

The model showed all three in the old code or with only the changes above.

| Case | Before | Cause | Change | After |
|---|---|---|---|---|
| The owner's messages are 60 ms late; 245 writers | 100 frames a second, until the run ended | Its operations waited for just under 400 ms | Replies carry the time of the owner's calls of the leader. From 30 ms, an origin that measures a quarter of that takes over. Repeated changes back off to 8 s | The full rate after 1.0 s |
| The owner is killed or paused; 128 or 245 writers | No frames for 1.5-2 s, or more | The successor was named after 0.52 s. It read the outcomes of 29 repeated operations in sequence, for 440 ms. Or it merged its first conflict, and compared its old version with the current one leaf by leaf, for 1.7 s. It then counted as slow, and so did the next | Each caller reads its own outcome. An owner does not merge after a conflict | The full rate after 0.9 s |
| 2% of the peers are 400 ms late at any time; 495 writers | 396 and 215 frames a second; p99 2-3.5 s | A merge of the log waits for the slowest of hundreds of holders. The log reached 192 KiB, where a batch merges all of it. That took over 500 ms, so each owner was replaced before it had committed | The limit is 768 KiB, and such a root is still steered. A neighbor gets 1.2 s instead of 0.4 for its share of a merge | 2,093; 193/740 ms |

In the last case the root has 200-370 KiB, so the owner's link slows the batches, and the rate levels off. A threshold of 40 KiB instead of 80 for starting a merge lost: 2,754 frames a second against 2,868.

With 24 mounts as processes and a round trip of 3 ms, the other writers' slowest frame took 0.88 s when the owner was paused, and 0.66 s when it was killed; before, 0.76 and 0.82. No call failed, and no acknowledged frame was missing.
So few writers have too few leaves and repeated operations to show the collapse.

## Against MooseFS

Eight mounts on one machine with a load average of 53-106, and MooseFS with sync and three copies; three alternating runs of 3 s. A process returned each packet to a TUN device 1.5 ms later, because the kernel had no `netem`. The load delays that process too.

| Frames, p50/p99 in ms | MooseFS | Before | Now |
|---|---|---|---|
| Loopback | 21/117, 35/142, 32/70 | 36/62, 52/127, 37/76 | 35/54, 37/74, 42/75 |
| A round trip of 3 ms | 112/159, 99/135, 111/157 | 123/345, 129/334, 133/287 | 98/290, 119/321, 128/455 |

On loopback the p99 is 0.5-1.1 times MooseFS's. With the delay it is 1.8-2.9 times. There it is the slowest two of 200 frames, which are probably the first ones, during which peers connect and find an owner.

## What stands in the way

| For each frame of 495 writers, mean ms, with the start | Model | Limit |
|---|---|---|
| Two creates and a rename | 43 each | 11: the round trip to the owner, and one commit with receipts |
| The save | 34 | 8 |
| Two reads, through relays | 18 each | 4 |

- **The owner's cores.** It took 0.17 ms for each operation on a real machine, so 2,000 frames a second need one of its two cores, besides the network. Its profile is flat, and nothing here makes it cheaper. Only [shards](directory-owners.md#what-stands-in-the-way) would divide that.
- **One commit at a time.** Batches are 10 ms apart, and an operation waits for half of that. More in flight would send the whole log more often, and by calculation roots already fill 40% of the owner's link.
- **A merge waits for its slowest holder.** Leaving the late leaves out of it would keep the root short.
- **A frame of 2 MiB** also waits for 24 copies on random holders. We estimate that at a third of its time in the peak, and have not traced it.
