# Hot blocks

## Problem

500 workstations read one just-published shot, and each block has three holders. T5 allows the busiest peer three times
the mean bytes, and a p99 of three times one reader alone.

`go test ./internal/replication -run Crowd -v -full-scale` runs 500 peers on a fake clock, with a round trip of 0.5 ms.
The serving limit of 112 MiB/s stands for a gigabit link. CPU time and TLS handshakes cost nothing there, so the
latencies are those of a model. Every peer reads 300 blocks of 8 KiB (a directory; 21 ms alone), or 64 blocks of
256 KiB, 16 at a time (a texture; 143 ms alone).

## Options

A holder declines a block that it has recently sent six times and for 64 KiB. Cold blocks therefore cross the network
once. The reader then tries one relay, and otherwise insists at a holder. The setting `hot_blocks` selects the relay.
Ranges are over three runs:

| `hot_blocks` | Directory: busiest / mean | p99 | Texture: busiest / mean | p99 |
|---|---|---|---|---|
| `off` | 3.9 to 4.2 | 79 to 86 ms | 6.9 to 7.5 | 1,337 to 1,487 ms |
| `route`: the next overlay hop, which caches and merges | 3.9 | 77 to 83 ms | 3.2 to 3.6 | 626 to 754 ms |
| `readers`: a recent reader that the holder names | 2.0 to 2.1 | 35 to 37 ms | 1.9 to 2.1 | 303 to 313 ms |

`readers` is the default. The overlay route had been expected to win. But a route gathers 16 requests at each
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
for the directory. That is one run on a heavily shared machine. Relaying has not been measured on separate machines.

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
