# Hot blocks

[The swarm](swarm.md) replaced the relays and upstreams below in 3f68e5d.

## Problem

500 workstations read one just-published shot, and each block has three holders. The target allows the busiest peer three times
the mean bytes, and a p99 of three times one reader alone.

`go test ./internal/replication -run Crowd -v -full-scale` runs 500 peers on a fake clock, with a round trip of 0.5 ms.
The serving limit of 112 MiB/s stands for a gigabit link. CPU time and TLS handshakes cost nothing there, so the
latencies are those of a model. Every peer reads 300 blocks of 8 KiB (a directory; 21 ms alone), or 64 blocks of
256 KiB, 16 at a time (a texture; 143 ms alone).

## Decision

Only `upstreams` remains. Commit 9513892 removed the setting `hot_blocks` and the three other policies, which are in its parent.

The earlier comparisons below ran the policies at different times, with two peers on a machine. The last one used 128 four-core machines
with one peer each, slices and load profiles (ee21e00). A signal switched the policy of the running peers, so connections and caches stayed
as they were. After a warm-up, each policy ran once in each of three rounds, in a different order and on a new shot of that round's shape.

    pumalo bench hot-shot --seed ROUND --rounds 1 --readers 128 --max-file-size 32MiB --metrics ...

| `hot_blocks` | p50, ms | p99, ms | Alone, ms | p99 / alone | Busiest / mean |
|---|---|---|---|---|---|
| `off` | 564, 544, 768 | 910, 1064, 1361 | 515, 472, 498 | 1.8, 2.3, 2.7 | 3.4, 2.5, 3.7 |
| `route` | 562, 607, 880 | 842, 1048, 1251 | 535, 483, 524 | 1.6, 2.2, 2.4 | 2.7, 2.9, 3.4 |
| `readers` | 792, 638, 744 | 1121, 1000, 1107 | 555, 434, 474 | 2.0, 2.3, 2.3 | 2.3, 2.3, 2.1 |
| `upstreams` | 532, 725, 698 | 857, 1115, 1256 | 530, 449, 519 | 1.6, 2.5, 2.4 | 2.5, 2.4, 2.2 |

No answer was wrong. The times differ more between rounds than between policies, so they decide nothing, and no policy keeps the p99 within
twice one reader's. That ratio compares the slowest machines with a median one: the slowest of the five single readers already took 1.1 to
1.5 times their median. Only `readers` and `upstreams` keep the busiest peer under three times the mean, and the others exceed it further
with 500 peers. Between those two, the [count of requests](#upstreams) in a steady load decided. 500 machines were not run.

## Options

A holder declines a block that it has recently sent six times and for 64 KiB. Cold blocks therefore cross the network
once. The reader then tries one relay, and otherwise insists at a holder. The setting `hot_blocks` selected the relay.
Ranges are over three runs:

| `hot_blocks` | Directory: busiest / mean | p99 | Texture: busiest / mean | p99 |
|---|---|---|---|---|
| `off` | 3.9 to 4.2 | 79 to 86 ms | 6.9 to 7.5 | 1,337 to 1,487 ms |
| `route`: the next overlay hop, which caches and merges | 3.9 | 77 to 83 ms | 3.2 to 3.6 | 626 to 754 ms |
| `readers`: a recent reader that the holder names | 2.0 to 2.1 | 35 to 37 ms | 1.9 to 2.1 | 303 to 313 ms |

`readers` won here, and the default, [`upstreams`](#upstreams), builds on it. The overlay route had been expected to win. But a route gathers 16 requests at each
level, and surrogate routing gives some roots several times the mean share of keys, whereas a holder can build an exact
binary tree. Both relays double a reader's requests for the directory, from about 200 to about 450.

## Steps, one run each

| Variant | Directory: busiest / mean | Texture: busiest / mean |
|---|---|---|
| `route`; hot after 8 requests and 256 KiB | 5.1 | 5.8 |
| The same, with hops only 4 times nearer to the hash | 5.4 | 6.1 |
| The same, 8 times nearer | 5.4 | 5.3 |
| `readers`, fanout 4; hot after 8 requests and 256 KiB | 3.3 | 4.3 |
| The same, fanout 2 | 2.3 | 2.7 |
| The same; hot after 4 requests and 64 KiB | 2.3 | 2.8 |

The smaller hops are in the commit "Try relays that are four times nearer to a hot block's hash". They helped only a
single hot block (24 instead of 86 times the mean).

Some runs of `readers` reached 3.1. The first guess was the 256 KiB threshold, but lowering it changed nothing. A trace
showed the cause: stale hints led readers to a former holder, which had the block in its cache and served all of them,
because only stored blocks could become hot. With cached blocks counted, the directory fell from 2.6 to 3.1 to the
figures above.

## Cost where processors are the limit

`BenchmarkCrowd` with 48 peers over TLS in one process took 2.8 (`off`), 2.9 (`readers`) and 4.4 (`route`) CPU seconds
for the directory. That is one run on a heavily shared machine.

## Upstreams

The model charges nothing for a request or a connection. On 500 real peers those were the cost: a cold shot load reads
about 620 blocks, nearly all from different holders, and made about 880 requests with `readers`
([separate-machines.md](separate-machines.md)).

With `upstreams`, a holder names a recent reader of a block even before the block is hot. The reader asks up to four such
peers first, 64 blocks at a time, and drops one at its first answer without any block. An upstream answers from memory, or
from a fetch that it has already started. In `shot-load` upstreams sent 79% of the blocks that they were asked for,
requests fell from 1.77 to 0.70 million, and the peers' CPU time from 1,834 to 1,479 s. In a simultaneous crowd they have
less to give: 59%, and 0.53 instead of 0.85 million requests. These counts are from one run each, with the third limit below.

The hard part was to bound what an upstream sends. Busiest peer over the mean, one run each unless three are listed:

| An upstream sends at most | Directory | Texture | Shot |
|---|---|---|---|
| Twice the bytes that it received, until 7 s without a read | 4.3 | | |
| Twice the bytes that it received in the last 5-10 s | 4.3 | 3.9 | 2.9 |
| Twice the distinct blocks requested from it in each 5 s | 2.8 | 2.7 | 3.4 |
| The same, but a block counts only once, and relaying counts double (kept) | 2.7, 2.8, 2.9 | 2.3, 2.4, 2.3 | 2.97, 2.6, 2.5 |

The wrong guess was that the first rule failed only because its credit never expired. The benchmark's single readers had
just received another shot, which doubled their credit, as any earlier render task would.

A review found that two mutual upstreams waited for each other when both retried a block whose holders were away. A retry
now skips upstreams.

## 500 peer processes on 250 machines

Three-core virtual machines with two peers each, on a tunneled network; see [separate-machines.md](separate-machines.md).

    pumalo bench hot-shot --rounds 1 --content directory --files-per-shot 200 ...
    pumalo bench hot-shot --rounds 1 --content texture --max-file-size 32MiB ...

The policies alternated, each after a restart and 8 s of creates that opened the connections. The runs of `upstreams`
came last, because its limit changed, and the hosts were slower by then: compare them with the others' third runs. "Alone" is
the median of five readers that each loaded their own new copy of the content just before. No answer was wrong.

| Content | `hot_blocks` | Busiest / mean | p99, ms | Alone, ms | p99 / alone |
|---|---|---|---|---|---|
| Directory | `off` | 5.4, 4.2, 4.2 | 663, 897, 1097 | 148, 181, 220 | 4.5, 5.0, 5.0 |
| | `route` | 3.6, 4.8, 4.8 | 734, 940, 1385 | 189, 250, 255 | 3.9, 3.8, 5.4 |
| | `readers` | 2.2, 2.1, 2.2 | 605, 634, 1131 | 141, 178, 252 | 4.3, 3.6, 4.5 |
| | `upstreams` | 2.7, 2.8, 2.9 | 887, 967, 930 | 419, 249, 199 | 2.1, 3.9, 4.7 |
| Texture | `off` | 7.3, 6.3, 5.6 | 1827, 1834, 2158 | 282, 277, 270 | 6.5, 6.6, 8.0 |
| | `route` | 5.0, 5.0, 4.4 | 1150, 1199, 1381 | 210, 255, 290 | 5.5, 4.7, 4.8 |
| | `readers` | 2.4, 2.5, 2.5 | 1575, 1240, 1349 | 440, 220, 261 | 3.6, 5.6, 5.2 |
| | `upstreams` | 2.3, 2.4, 2.3 | 1324, 1499, 1266 | 352, 317, 236 | 3.8, 4.7, 5.4 |
| Shot | `readers` | 2.4, 2.3, 2.4 | 2496, 2627, 4729 | 711, 598, 1156 | 3.5, 4.4, 4.1 |
| | `upstreams` | 2.97, 2.6, 2.5 | 2997, 3357, 3496 | 1123, 805, 761 | 2.7, 4.2, 4.6 |

With its second and third limits, `upstreams` ran beside the others' first and second runs. Its p99 was then 595 and 590 ms
for the directory, 1,241 and 1,047 for the texture, and 2,012 and 2,256 for the shot.

The target's bound on bytes is met. Its bound on latency is missed by every policy. In the crowd a machine receives the content
twice and sends it twice on average, which is four times the single reader's traffic, through a tunnel that uses its own
cores. One peer for each machine would halve that, and was not measured with this baseline. For small files, relaying
evens out the bytes and does little for the time.

An earlier report of 1.4 times was wrong in method. Its baseline was one load by a peer without connections. It also
summed each peer's bytes over three rounds, which hides each round's busiest peer.

## 500 peer processes on one machine

500 mounts on seven cores of a shared machine timed out: 103 loads of 24 files took over two minutes. So the same workload ran
through the Go client without the failed lookups, on twelve cores, one policy after another. Its p99 was still 5-18 s, so only
the bytes mean anything. With just 16 blocks, at most 48 peers are holders, which raises every ratio.

| Busiest / mean | 16 files of 8 KiB | A texture of 4 MiB |
|---|---|---|
| `off` | 19.9, 23.3, 14.1 | 15.2, 22.1 |
| `route` | 10.1, 8.6, 6.6 | 13.1, 8.5 |
| `upstreams` | 3.9, 3.3, 3.0 | 3.4, 4.3 |

One texture run of `off` failed because the shared disk was full, and one of `upstreams` failed in its publish, with an error
that was not recorded. Time ran out before the last run of `route`, and before `readers`.

## Limit on serving

A peer reads for at most 32 requests at once, and sends at most `serve_rate`. A request beyond that waits, and its
reader hedges to another holder.

## The test's bound for one hot block

`TestCrowdOfReaders` first required the busiest of 150 peers to send over a quarter of all bytes with `off`, and at most
a quarter with a relay. After `route` failed, that became a bound on the holders' share, with 80 peers. Both were wrong.
In 25 runs with 150 peers:

| Policy | Busiest / mean (a quarter is 37.5) | Holders' share |
|---|---|---|
| `off` | 50.0 to 57.1 | 0.99 or more, but 0.63 to 0.70 in five runs, where the test required 0.9 |
| `readers` | 6.1 to 8.2 | At most 0.12 |
| `route` | 19.4 to 50.7; over a quarter in seven runs | At most 0.54 |

`route` cannot keep the first bound: for 1,049 of 2,000 random hashes, one peer is the next hop of over a quarter of the
150 (up to 83), and with 80 peers for 1,938. With `off`, a peer that does not store the block sometimes sends a third of
the bytes; it is probably a former holder that stale hints name, answering from its cache. That failed 11 of 40
runs of the 80-peer test. The test has its first size
and bound again for `off` and `readers`. For `route` it stays weaker: it subtracts one copy for each peer whose next hop
the sender is.
