# Background traffic

A load should lose under 10% to repair and archiving, and these should finish even if the load never ends. `pumalo prefetch` should use only what running tasks leave.
All times are virtual, on the simulated 1 Gbit/s links (119 MiB/s) of the [crowd model](crowd-model.md).

## What the background sends

Each kind had a fixed limit of its own. These follow from the default `repair_rate` of 50 MiB/s.

| Work | Limit | Share of a link | While the peer is busy |
|---|---|---|---|
| Repair and rebalancing, at the recipient | 50 MiB/s received | 42% | Throttled |
| The same, at a source | 50 MiB/s sent to each recipient | 42% and more | Throttled, for at most 5 s a request |
| Handover of a partial bucket | The same 50 MiB/s, sent to each member that lacks the blocks | 42-100% | Throttled at the sender |
| Archive encoding | 6.25 MiB/s sent, and on average as much received | 5% | Throttled at the sender |
| Restoration from the archive | 25 MiB/s of blocks, counted twice for their fragments | About 42% | Throttled at the recipient |
| Repair of a last copy | 400 MiB/s | 100% | Unchanged |
| Urgent archive rounds | 50 MiB/s | 42% | Unchanged |

## The throttle

A peer is busy for a second after it has received or sent 4 MiB for readers within 0.5 s. Its background transfers then also pass one token bucket, at a
sixteenth of `repair_rate`: 3.1 MiB/s, or 2.6% of the link. That floor is why they finish. A recipient marks the requests that a source may delay with a new
fetch mode, so an earlier release, which cannot tell that it repairs a last copy, is never slowed.

`go test ./test/crowd -run BackgroundCost -v -args -background KIND -seed N` has nine readers load 256 MiB, with real block sizes, during a backlog of 512 MiB.
"Off" is a build whose `isBusy` returns false. Each cell has seeds 1, 2 and 3. The background's rate includes 0.2 s before the load, at its full rate.

| Background | Throttle | Median load, s | Slowest load, s | Background, MiB/s |
|---|---|---|---|---|
| None | | 1.63, 1.70, 1.63 | 1.80, 1.83, 1.75 | |
| A reader is repaired | Off | 1.63, 1.63, 1.64 | 2.02, 2.07, 1.99 | 31, 34, 34 |
| | On | 1.62, 1.61, 1.62 | 1.68, 1.80, 1.79 | 7.3, 7.4, 7.4 |
| An idle peer is repaired from readers | Off | 1.62, 1.61, 1.64 | 1.72, 1.81, 1.74 | 39, 38, 28 |
| | On | 1.59, 1.60, 1.61 | 1.78, 1.86, 1.73 | 8.5, 9.6, 8.2 |
| Every peer encodes | Off | 1.72, 1.71, 1.70 | 1.78, 1.82, 1.84 | 4.6, 4.4, 6.2 |
| | On | 1.66, 1.63, 1.69 | 1.80, 1.88, 1.75 | 4.1, 2.4, 2.3 |

- Repair cost the slowest load 13%, and encoding the median 3%. With the throttle both are within the noise of about 3%.
- Wrong guess: the source's side would matter. One recipient's requests spread over nine sources, and the swarm avoids a slow one, so it gained nothing here. It stays for
  the case that this model lacks: in a large cluster a bucket has two sources, and a busy one can have several recipients.
- An eighth of the rate measured the same in single runs (slowest 1.74 s with repair, 1.75 s with encoding). A sixteenth leaves slack, because a peer also receives the fragments of
  others. Its cost is that a peer that is always busy archives at half the rate, which [falls behind the studio's peak](archive-policy.md) until the load pauses.
- Under a load that never ends, the repair of 64 MiB takes 19 s at a busy recipient, 14 s from busy sources, 1 s among idle peers, and under 1 s from a last copy with all peers busy.

Not built: a delay-based controller, as the scheduler has. It would use more of a partly idle link, but needs latency samples from four protocols. As it is, a peer with 10 MiB/s of
reads on a 10 Gbit/s link is throttled needlessly. A busy peer does not slow what an idle one pushes to it. When a bucket drops to one copy, a request that is already
delayed finishes its delay first. Restoration and handover were not measured, nor were real links or large crowds.

## Whether a busy link recruits a holder

A survey has 3 s, and a deficit must last for a minute, or 3 s if both other members are silent. In `TestBusyLinksRecruitNoHolder` 15 readers load 512 MiB, with a round trip of 100 ms
before queueing and 1.3 s for every new connection. Those delays then last for two more minutes. On gigabit links repair recruits no holder, and it does replace a killed peer afterwards.

At 30 Mbit/s it recruited holders, and reads failed as unavailable. The failures that were traced, at 10 Mbit/s, were of a load's first reads. While connections open, no transfer ends, so every
600 ms the late ones released their budget to others, and each was hedged at all three holders. After a second each also searched the caches. Up to six requests for one block were
in flight when its 8 s ended. Two changes followed:

- When a transfer is late and no later one has ended, the budget falls to its minimum.
- A holder's answer that took over a second counts as progress for all fetches, in their first 15 s. So they neither search nor time out.

The test's case `slow links` loads 64 MiB at 30 Mbit/s. Seeds 1 to 6:

| | Runs with a failed load | Runs with a recruitment | Slowest load, s | Most that a reader received, over the shot |
|---|---|---|---|---|
| Before | 2 | 2 | 27.9-45.6 | 1.29-2.41 |
| The smaller budget alone | 1 | 0 | 27.6-29.3 | 1.12-1.24 |
| Both, then still without the limit of 15 s | 0 | 0 | 26.7-32.9 | 1.07-1.69 |

Wrong guess: that the least latency follows the queue upward, and the budget with it. The trace showed budgets near their minimum, and a limit on the mean latency changed nothing.

**At 10 Mbit/s it still fails.** With 512 MiB, one run each, 14 of 15 loads failed before, 10 with the first change and 9 with both, and all three runs recruited. The smallest budget is
0.4 s of such a link, before hedges.

The model has no ring, whose heartbeats use open connections and have an election timeout of 700 ms. The archive's probes have only 500 ms, so a lost SYN can start an urgent round, which sends
fragments that were due anyway, but unthrottled.

## `pumalo prefetch`

That command and this priority exist only in 26137bb.

`Warm` awaited 512 blocks at once, and awaited blocks have no budget. Its wants are now later than any readahead. They also carry their sizes, because the scheduler counts a block
of unknown size as 8 KiB. `internal/replication/warm_test.go` prefetches 128 MiB on one peer, and 32 MiB on each of 16.

| | Awaited, one run | Lowest priority, five runs |
|---|---|---|
| A read of another block meanwhile | 174 ms | 43-69 ms |
| A read of the prefetch's last blocks | 1,673 ms | 67-78 ms |
| Readahead of 32 MiB, which takes 268 ms on the link | 271 ms, after the flood had ended | 347-366 ms |
| Blocks that 16 prefetching peers got from each other | 4% | 79-80% |

All blocks together took 1.347 s, where the link needs 1.344 s. Strict priority can starve a prefetch, so its timeout does not count while the peer receives other blocks, unless the
disk cache is backlogged. A prefetch that fails or is canceled withdraws the wants that no reader has promoted.
