# Two designs of the swarm

## Problem

A crowd took 1.8 to 2.8 times as long as plain TCP to load a production shot: readers wanted the same few blocks at once, and a few
peers sent most of them. Every link sends no faster than it receives, so each reader must send about what it reads, all the time.
Two designs were built and compared in [the model](crowd-model.md). No figure here is from [real machines](swarm.md).

## The designs

**Unstructured**, in 3f68e5d. A reader tells 10 to 20 other readers its wants,
and pulls each block from the fastest that has offered it. Holders decline a block that they have just sent, and name its readers.

**Structured**, in d51a7ef. It shares the queue, the byte budget and the messages, so
the comparison is one of topologies. A want goes only to the reader's parent in the block's stripe, which fetches the block on its behalf.

- The readers of one subtree in one zone form a group. They meet through the readers that holders name, and flood the list of members.
- In the order of their joins, they fill rows of eight. A row divides the blocks by hash into a stripe for each member. That member forwards
  its stripe to its row, and on average to 1.5 later rows. The first row fetches from the holders.
- A parent that is late or silent is skipped for a substitute, which all members rank alike, so there is no cycle. The holders are last.

The model favours it in one way: each task names its group, by the shot. The mount would have to find that key.
Its final settings also differ: 60 instead of 30 ms of queueing, messages every 10 instead of 25 ms, and the fix of the least latency below.

## Comparison

Links of 1 Gbit/s, `-reader subtree -memory-cache-mib 512`. **Time** is median/p99 over the link's time. **Received** is the median and
**sent** the busiest reader's, over the bytes that a reader reads. One run each, with every block checked.

| Peers, shot | Scenario | Unstructured: time | Received | Sent | Structured: time | Received | Sent |
|---|---|---|---|---|---|---|---|
| 32, 1 GiB | Crowd | 0.98/1.03 | 0.91 | 0.97 | 1.04/1.13 | 0.91 | 1.08 |
| | Two zones, 2 Gbit/s | 0.97/1.02 | 0.91 | 0.98 | 1.01/1.13 | 0.91 | 1.08 |
| | Farm | 0.92/1.14 | 0.91 | 1.67 | 0.92/1.38 | 0.91 | 1.47 |
| | Halves | 0.95/1.04 | 0.91 | 0.96 | 1.06/1.13 | 0.91 | 1.06 |
| | Killed | 0.97/1.07 | 0.91 | 0.99 | 0.95/1.14 | 0.91 | 1.06 |
| | Paused | 0.98/1.14 | 0.91 | 1.03 | 0.97/1.15 | 0.91 | 1.12 |
| | Slowed | 0.97/1.04 | 0.91 | 0.98 | 0.94/1.14 | 0.91 | 1.10 |
| 500, 256 MiB | Crowd | 1.17/1.22 | 1.01 | 1.15 | 1.34/1.40 | 1.00 | 1.30 |
| | Two zones, 2 Gbit/s | 1.18/1.23 | 1.01 | 1.16 | 1.33/1.41 | 1.00 | 1.26 |
| | Farm | 1.03/1.74 | 1.00 | 2.62 | 1.12/1.51 (a) | 1.01 | 1.47 |
| | Halves | 1.29/1.39 | 1.01 | 1.28 | 1.61/1.76 | 1.01 | 1.31 |
| | Killed | 1.18/1.24 | 1.01 | 1.18 | 1.35/1.43 | 1.00 | 1.26 |
| | Paused | 1.18/1.24 | 1.01 | 1.17 | 1.36/1.50 | 1.00 | 1.31 |
| | Slowed | 1.18/1.28 | 1.01 | 1.18 | 1.37/1.48 | 1.00 | 1.35 |

(a) Before the last change of the timeouts, below. A second unstructured crowd on 32 gave 0.98/1.07.

| | Unstructured | Structured |
|---|---|---|
| Shots that cross between two zones, in the busier direction: 32 peers; 500 | 0.10; 0.48 | 0.12; 0.13 |
| A small call during the crowd, 3 ms when idle: 32 peers; 500 | 26 ms; 16 ms | 16 ms; 9 ms |
| New connections of the median reader in the crowd of 500 | 326 | 253 |

Less than one shot crosses because most blocks have a holder in each zone. The earlier code sent it across 5.7 times.

Only the unstructured swarm ran at these sizes:

| Peers, shot | Seconds, median/p99 | Time | Received | Sent | New connections, median/most |
|---|---|---|---|---|---|
| 500, 1 GiB, sending at 500 Mbit/s | 18.7/18.9 | 1.09/1.10 | 1.00 | 1.09 | 771/989 |
| The same before the swarm, with `-reader file` and half the memory cache | 43.5/44.7 | 2.53/2.60 | 1.21 | 2.00 | 1,126/1,578 |
| 6,000, 32 MiB, 1 Gbit/s | 0.47/0.55 | 1.77/2.03 | 1.01 | 1.83 | 48/2,151 |

The load on 6,000 is all start: the links are idle for 0.1 s, and then about three quarters busy.

## Decision

The unstructured swarm stays. It has the lower p99 in 13 of the 14 rows, needs no key for a group, and keeps no list of all readers.
The structured one has the better farm on 500, because it bounds what a peer sends, and it has shorter queues and fewer crossings.

Trees lose because a block has one source. The hash gives some stripes more blocks than others, above all within a small window,
and every row waits for its busiest member. On 500 peers that member sends 1.3 shots, where the layout alone would give 1.06.

## Tuning the structured design

Crowds, as median/p99 over the link's time, one run each. Differences under 0.05 are noise.

| Change | 32 peers, 1 GiB | 128 peers, 384 MiB |
|---|---|---|
| Parents along the overlay's routes to 16 stripe keys, without groups (`UseOverlayRoutes`) | 1.09/1.50; sent 0.22-1.37 | 1.42/1.76; sent 0.27-1.38 |
| Rows of 16, fanout 2 | 1.06/1.17, 1.08/1.18 | |
| The same with rows of 8; of 32 | 1.02/1.19; 1.06/1.30 | |
| The same with 60 instead of 30 ms of queueing | 1.05/1.11 | |
| Rows of 8, fanout 1, which is a chain | 1.01/1.06 | |
| Rows of 8, fanout 1.5, no random order | | 1.22/1.29 |
| The same with 60 ms, and rows of 4; rows of 16 and fanout 1.3 | | 1.36/1.40; 1.26/1.34 |
| Rows of 8, fanout 1.2, 100 ms of queueing, messages every 10 ms | | 1.20/1.25 |
| Unstructured | 0.98/1.03, 0.98/1.07 | 1.13/1.18 |

Wrong guesses:

- **That the overlay's routes would give even trees**, as they were meant to in SplitStream. Without its limit on children, the load follows the sizes of the prefixes.
- **That the trees lacked a larger first window.** With 96 instead of 16 MiB, 128 peers took 1.26/1.31.
- **That 64 neighbour slots were plenty for a dozen neighbours.** While the lists of members still differ, the first members are everyone's parents.
  Reusing idle slots at once, with the fix of the least latency below, took 500 peers from 1.43/1.61 to 1.41/1.48, and the busiest from 1.58 to 1.25.
- **That long timeouts for an offer were free**, because they did not hurt a healthy crowd. With 0.5 s for a due block and 2 s for a later one,
  slowed readers took the others to 1.94/3.09 on 500. With 120 and 400 ms that is 1.37/1.48.

## Weaknesses of the unstructured swarm

These changes were tried on the commit above, and are not in its figures. One run each.

| Cause | Change | Effect |
|---|---|---|
| Each holder sends a small block 16 times, so it seldom declines, readers see no crowd, and they keep asking holders, slow ones included | At most twice | Alone: new connections among 200 peers fall from 125 to 70. Among 64, of which a fifth have a tenth of the rate, the median falls from 1.90 and 2.53 to 1.05 |
| The least latency drifts up by 1/256 with each sample, so it follows the reader's own queue | The minimum of the last 10 to 20 s | Alone, in a farm of 96: a transfer's latency at p90 falls from 86 to 45 ms, the largest budget from 22 to 8 MiB, and p99 from 1.46 to 1.35 |
| One busy source shrinks the whole budget to 1 MiB | Shrink only if the last four transfers were all 20 ms late | After both above, in a farm of 200: p99 from 1.62 to 1.49 and 1.53 |
| A late reader's sources are the same few early readers. They offer every block, so it never asks the idle holders | Take a large block from its holders when the best source's latency is 1.5 or 2 times theirs | After all above, in that farm: p99 1.36 or 1.40. With 2, a crowd of 128 goes from 1.22/1.35 to 1.17/1.23, but from 99 to 201 new connections |

On 500 peers, the first three together cut the crowd's new connections from 326 to 126 at the same time, 1.17/1.23. They leave the farm's p99 at 1.70.
The fourth did not run on 500. More sources, 16 or 20 instead of 10, were the first guess for the farm, and gained nothing.
