# The throughput of a directory's owner

## Problem

245 machines saved 785 frames a second into one directory at 0.28/0.67 s (p50/p99), with a healthy leader and no relays. A call of the owner took 59 ms, three times in each frame. With a starved leader and relays
it was 332 at 0.63/5.4 s, and the owner changed several times.

`TestFrameModel` now has links of 500 Mbit/s, handshakes, a directory in which each writer has leaves of its own, and a tenth of the peers with random delays of up to 20 ms. It charges no CPU time and no syncs.
All figures here are from `-frames.mbit 500 -frames.earlier 120 -frames.slow 0.1`, after 1.5 s. With 245 peers the old code gave 867 frames a second, which is near the real run.

## Each change by itself

245 peers, one run each.

| | Frames a second | p50/p99, ms | The owner's messages and bytes for a frame |
|---|---|---|---|
| None | 867 | 260/530 | 5.4; 19,100 |
| All three | 1,125 | 190/472 | 3.9; 14,400 |
| Without: a batch's commit goes to the leader, not through a relay | 1,017 | 221/515 | 3.9; 13,600 |
| Without: the directory's root and the origins' predicted roots are [steered](cost-of-a-save.md#three-random-holders) to fast holders, of which the writer is one | 976 | 238/494 | 3.9; 15,000 |
| Without: neighbors store the merges | 1,152 | 195/447 | 5.6; 22,100 |

With 495 peers, three runs gave 2,252-2,410 frames a second at 187-195/445-468 ms. Without the neighbors one run gave 2,194 at 214/476, with 43 MB/s from the owner instead of about 33, on a link of 62.
So the neighbors gain little in the model. They stay because the owner's cores are the expected limit: in a profile on one machine, the requests of stores took 19% of its CPU time, and preparing merges 8%.

Frames of up to 16 KiB make the owner store each renamed file's root. Steering those too, so that a batch is one request to each holder, took 245 peers from 799 frames a second at 294/533 ms to 1,270 at 182/402.
Each nonce costs the owner 125 µs or more, which the model does not charge.

**A wrong turn.** The first steered roots halved the rate. The comparison of a directory's permissions included the nonce, so no batch listed its names, and every lookup fetched the new version.

## A collapse after a change of the owner

The first three traced runs with 495 peers gave 573, 99 and 1,523 frames a second. Drafting one batch took 0.4-8 s, because it fetched the leaves of its hundreds of names **one at a time**. The owner then counted as slow, and its successor had no leaves at all.
The real run's p99 of 5.4 s may be the same; its owners were not recorded.

| Cause | Change |
|---|---|
| The fetches were sequential | A batch fetches each level's nodes at once. For 80 names on a cold peer that is 13-17 ms instead of 80 |
| A full cache of decoded nodes can refuse new ones, and the blocks that neighbors stored were in no other cache of the owner | It keeps them in its block cache |
| After a change, many operations are repetitions. A batch of refusals had no successor, so dozens ran side by side and then conflicted | Such a batch now precedes the next too |

The three were not measured apart.

## An owner on a starved machine

The first peer to claim a directory is its owner, and was replaced only when an operation had waited 400 ms. The slowest machines lose 58-64% of their time. Replies now carry the owner's stolen share of the time in which it wanted to run, and an origin with a quarter
of that takes over. That share, unlike stolen time itself, does not grow with the machine's own load. Its gain was not measured.

## One machine

24 peers with two processors each and three writers on each mount, at a load average of 96-157; `pumalo bench frames --duration 7s`, alternating. Frames, and p50/p99 in ms.

| d4a30f0 | ebd8e3f |
|---|---|
| 4,425; 110/232 | 4,296; 114/279 |
| 2,470; 197/373 | 3,697; 131/269 |
| 2,711; 180/349 | 3,051; 158/314 |

That is noise: the machine was the limit. The owner took 0.16-0.3 ms more CPU time than the other peers for each operation, in batches of 4-8. Two cores would so take about 3,500 frames a second before the network's share, and more in larger batches.

## On 245 machines

Two runs of ebd8e3f, on quieter hosts than before, gave 948 and 917 frames a second at 225/596 and 244/548 ms. Each had one owner, with 14 and 11 conflicts. A call of the owner took 45-47 ms instead of 59.

| For a batch of 45 operations, mean ms | Draft | Store | Wait for the predecessor | Commit |
|---|---|---|---|---|
| | 1.5, 1.6 | 13.4, 14.6 | 2.0, 0.6 | 11.0, 9.9 |

The owner's peer took half a core, or 0.17 ms for each operation, of which the nonces were 4-7%. Its machine was 68-70% idle in one sample. So 245 writers in a closed loop are bound by latency, and two cores would take about 3,000 frames a second, by
extrapolation. **Neither 495 writers nor the ceiling itself has been measured.** The stores are the longest step, and three times the model's.

## Not built

[A later entry](frame-steps.md) has built the second and third.

| Step | Why not |
|---|---|
| Sending a batch's commit before its predecessor's result | By calculation it saves 3 of an operation's 28 ms on a healthy ring, and 33 of 75 when a commit takes 30 ms. The leader would have to keep two requests in order, or each inversion would fail the batches behind it |
| Storing a batch before its predecessor is stored | By calculation it saves 8 of those 45 ms. But each batch sends the whole log, and with 495 writers the link is half full already |
| Fewer than four reads for a frame | The kernel does not say that a lookup serves a create or a rename, so each must be linearizable |
| The owner's call beside the origin's store | A batch would wait for the slowest of its origins |
