# A model of a crowd

## Problem

A run on 500 machines takes too long to tune a scheduler with, and 6,000 are not available. The earlier model
([hot-blocks.md](hot-blocks.md)) had only a limit on serving. It had no queues, downlinks, zones or connections, and it missed
the cost of requests that then decided on real machines.

## The model

    go test -c -o crowd.test ./test/crowd
    ./crowd.test -test.run Model -test.v -peers 32 -reader file,subtree -memory-cache-mib 512

| Part | In the model |
|---|---|
| Overlay, placement, block store, caches, fetching and the swarm | The real code, on in-memory disks and the fake clock of `testing/synctest` |
| Links (`internal/simnet`) | A FIFO queue for each uplink, downlink and direction between two zones. Connections alternate in segments of 64 KiB, with a fixed window of 640 KiB. The round trip is 2.5 ms, and a dial takes 7.5 ms |
| Blocks | 1/4096 of their size in memory, and their full size on the links. The reader compares each with the uploaded one |
| Shot | For each GiB, 1,024 files of 1-64 KiB, textures of up to 8 MiB for half of the bytes, and caches of up to 128 MiB |
| Task | Four threads that read whole files at 1 GB/s each. `-reader file` imitates the mount's readahead. `-reader subtree` also prefetches the following files, in a window that grows from 16 to 192 MiB |

| `-scenario` | Traffic |
|---|---|
| `crowd` | Every peer but the uploader loads one new shot at the same instant |
| `farm` | Each loads two of eight shots of Zipf popularity, with Poisson arrivals at half of its link's capacity |
| `halves`, `random` | Each loads one of two halves of the shot, or its files in its own random order |
| `killed`, `paused`, `slowed` | A third into the link's time, or at `-fault-time`, 5% of the peers die, fall silent, or drop to a tenth of their rates. The report covers the others |

Times are given over the **link's time**, in which the task's bytes cross one link. A reader stores 3/N of the blocks itself,
so with 32 peers it receives 0.91 of the shot, and a ratio below 1 is possible. `-progress-interval` shows when the links are idle.

## Agreement with real machines

The real runs are of release `1b1435e`, with a shot of 1 GiB. The model ran on the parent of "Fetch blocks through one
scheduler and a swarm of readers", which fetches as that release does, with `-reader file`. Seconds, median/p99, one run for each figure.

| | Real | Model | Error of the median |
|---|---|---|---|
| 1 Gbit/s: one reader alone | 9.2 | 8.4 | -9% |
| 31 readers | 17.4/17.6, 17.1/17.3 | 19.1/19.4, 18.3/18.7 | +8% |
| Readers paused midway (three; two in the model) | 17.9/18.4 | 18.8/19.4 | +5% |
| Two zones with 2 Gbit/s between them | 20.7/27.7, 26.2/27.9 | 24.4/29.9 | Between the runs |
| Files in a random order | 12.8/15.1 | 15.4/15.8 | +20% |
| Shots sent, least to most; received | 0.4-1.8; 1.0 | 0.5-1.5, 0.5-1.7; 1.0 | |
| 500 peers that send at 500 Mbit/s | 47.9/50.3; slowest 73 | 43.5/44.7; slowest 44.8 | -9% |
| Shots sent, least to most; received | 0.3-2.5; 1.2 | 0.4-2.0; 1.2 | |

The medians agree within 10%, except for the random order, and the model reproduces the fifth that is received twice among 500.
It has no counterpart of the slowest real machine. The real runs predate the model, so this is no blind test.

## Limits

- CPU time and disks cost nothing, and no packet is lost. Plain TCP took 1.1 times the link's time at the median on 31 real
  machines, and 1.3 at p99. The model has no such overhead, so a result near 1 is a lower bound, and not a prediction.
- It agrees for code that leaves the links half idle. That does not show that it agrees for code that fills them.
- There is no mount, no ring and no tree of pointers. A task knows its blocks from the start, and its predictor never errs.
- A connection costs only its delay. Read the count of new connections beside the times.
- The scheduler's random choices and the order of goroutines are not seeded. Repeated crowds on 32 peers differ by up to 5% at p99.
- Peers know the holders of all buckets before the load, as a peer with a mount does.

## Cost

A run takes one to four CPU-seconds for each GiB that a reader loads, on a busy machine, and uses under two cores whatever it is given:
only goroutines that wake at the same simulated instant run in parallel.

| Peers | Shot | CPU time | Memory |
|---|---|---|---|
| 32 | 1 GiB | 30 s | 0.5 GB |
| 500 | 256 MiB | 260 s | 3 GB |
| 500 | 1 GiB | 1,700-2,200 s | 6-8 GB |
| 6,000 | 32 MiB | 2,700 s | 22 GB, with `GOMEMLIMIT=17GiB` |

The run with 6,000 peers used `-bucket-bits 10 -warmup 1s`. One with 128 MiB took 250 s for each simulated 100 ms, and was stopped.

A small shot overstates the ratios, because the links are only partly busy in a crowd's first half second.

## After the runs on real machines

Median/p99 over the link's time, with `-memory-cache-mib 512`, one figure for each run. Below 100 readers, p99 is the slowest. Slow peers have a tenth of the rates,
and the report omits them. The middle column skipped more probes: see the wrong guess below.

| Peers, shot | | Before (bc5af44) | With the changes up to a8e6e4f | 8b12a8f |
|---|---|---|---|---|
| 32, 1 GiB | Crowd | 0.95/1.23, 0.96/1.24 | 0.95/1.16 | 0.94/1.26 |
| | Two zones | | 0.95/1.22 | 0.95/1.09 |
| 32, 256 MiB | Farm | 0.93/1.11, 0.93/1.16, 0.93/1.26 | 0.93/1.18, 0.92/1.10, 0.93/1.10 | 0.93/1.09 |
| 500, 256 MiB | Crowd | 1.26/1.43 | 1.26/1.44 | 1.25/1.42 |
| 64, 256 MiB | Crowd | 1.12/1.34, 1.15/1.45, 1.14/1.37, 1.10/1.35 | 1.13/1.39 | 1.12/1.35 |
| | 5% slow | 1.16/1.33 | 1.19/1.30 | 1.15/1.39 |
| | 20% slow | 1.91/2.43, 1.61/2.22, 1.34/2.14, 1.24/1.50 | 1.26/1.57, 1.19/1.39, 1.26/1.41 | 1.22/1.50 |

A healthy crowd's p99 is above that of [the first scheduler](swarm-designs.md), which had 1.03 on 32 peers and 1.22 on 500. The one slowest reader that was traced had
only six sources throughout. [More sources](swarm.md#overloaded-sources) have since shortened that tail. Undoing bc5af44 took the crowd of 64 to 1.40/1.72, in one run.

| Change, by itself | Measure | Without | With |
|---|---|---|---|
| Outside a crowd, a block that only busy sources have offered goes to its holders at once | Shots that a first reader sends to twelve others | 1.52-2.88, and over 2 in 5 of 55 runs | 1.42-1.69 in 11 runs; but 2.09 in one of 20 later ones |
| A declined hedge leaves the first request running | p99 of 32 peers, 30% slow, 128 MiB, seeds 1 to 5 | 2.47, 2.07, 2.53, 1.40, 1.31 | 3.00, 1.71, 1.96, 1.50, 2.00 |
| With that, a block may be declined three times | The same | | 1.60, 1.62, 1.38, 1.22, 1.67 |

The second change gains nothing alone, and the third did not run without it. The third was measured for all blocks, and applies only to large ones.

Wrong guesses:

- **That a reader can skip its probe if the last holder named no reader.** An earlier reader has asked only one of three holders, so most batches then passed over a source that had them.
  8b12a8f reverted that, together with skipping the probe for under eight blocks, which was not measured by itself.
- **That urgent blocks should avoid a busy source outside a crowd.** By itself, that had the first reader send over two shots in five of ten runs.

## The event model

The model above charges nothing for processor time, which decided on real machines, and a run of 500 peers takes minutes. So a second one runs only the real `Scheduler` and `Popularity`
of each peer, on a queue of events. It is deterministic. A crowd of 128 peers and 256 MiB takes 20 s, and one of 495 and 128 MiB 80 s, on a busy machine.

    go test ./internal/replication/swarm -run EventModel -v -peers 245 -shot-mib 384 -slow-processors 0.03

| Part | In the model |
|---|---|
| Machine | One FIFO queue for its two cores, and one for its uplink of 500 Mbit/s. The round trip is 3 ms. Its host steals a tenth of the time, in pauses of 15 ms on average |
| Costs at each end | 0.2 ms for a message, 12 s for a GiB, and 3 ms for a handshake. They include the tunnel, and are estimates from the shares of the cores in real crowds |
| Task | Directories, layers, textures and caches in turn, on four threads. Roots precede their data, and predictions stay within the allowance of `internal/readahead`. `-farm-rounds` reads tiles |
| Left out | The ring, the mount, hedges at holders, disks, lost packets, other traffic, and wrong predictions |

A real crowd of 245 at d513ad4 took 1.34 times the link's time at the median and 1.95 at p99, and its layers 1.4 s. The model with 96 peers and 512 MiB has 1.20, 1.75 and 1.1 s.
Its farm is twice as fast as the real one, whose tasks also waited for the ring and for the archive's traffic. The stolen time was added after that run, so this is no blind test.

[Faults, overload and the next scale](next-limits.md) has both models' results for 500 peers under faults, and for 3,000 peers.
