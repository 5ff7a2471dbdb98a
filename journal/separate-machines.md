# Separate machines

## Problem

A local cluster shares one disk and has no network, so it cannot show whether the studio's peak fits, or how 600
real peers behave.

## The machines

AMD EPYC virtual machines on shared hosts, deployed with `init`, `join` and `ring run` or `peer run`. Five further 8-core
machines ran the ring. Traffic passed through a tunnel that uses each machine's own cores, and processors differ by up
to a factor of two. Limits were measured with every probed machine sending to the next at once: median (range).

| Peers | Cores each | Round trip, ms | One TCP stream, MB/s | 4 KiB write and sync, ms |
|---|---|---|---|---|
| 16 | 8 | 2.1 (1.3-3.0) | 82 (42-233) | 0.4 (0.3-1.2) |
| 64 | 8 | 2.2 (1.6-5.1) | 63 (24-226) | 0.4 (0.3-1.7) |
| 600 (100 machines probed) | 2 | 2.0 (1.2-6.3) | 57 (17-177) | 0.3 (0.2-1.5) |

The round trip is over 20 times that of loopback. No run below had a failed call, or a wrong answer except as noted.

## The peak

`pumalo bench peak`, 10 s, with `--machine-count` and `--machine-index`.

| Peers | `--threads` | `--read-rate` | Saves/s | Save p99, ms | Served by other peers, GB/s |
|---|---|---|---|---|---|
| 16 | 1,024 | 2GiB | 15,700 | 195 | 1.8 |
| 16 | 4,096 | 2400MiB | 29,800, 25,500, 25,100 | 407, 439, 471 | 2.1 |
| 64 | 4,096 | 2400MiB | 48,500, 60,800, 60,400 | 155, 123, 122 | 2.4 |
| 64 | 16,384 | 9600MiB | 72,900 | 574 | 8.7 |

64 machines carry the peak; 16 miss its saves by 1-16%. With equal load for each machine (rows two and four), 64 machines
keep 71% of the saves and 104% of the bytes, against a target of 80%. The 64-machine runs also had the later changes of
[save-path.md](save-path.md), so that comparison favours them.

**The limit** was the peers and their network, not the ring. Peers used about six of eight cores, half of it in Pumalo
and the rest in the tunnel and the load generator. At 16 machines the round trip rose to 2-12 ms. At 64, a sample of one
peer had 170 of 256 callers waiting for holders and 36 for a commit, and the leader never used more than 2.3 cores.
With more holders, fewer blocks share a request, which probably explains the 71%. No part of a peer's profile stood out
except Go's garbage collector, at 16%.

A wrong guess: we expected the two commit batches in flight to be the limit at this round trip. Eight gained nothing.

## Failures under load

The leader and one holder got `SIGKILL` together during the measured phase. That holder ran no load. One run each.

| Peers | Load | Saves/s | Save p99 and maximum, ms | 4 MiB read, p99 and maximum, ms |
|---|---|---|---|---|
| 16 | 960 threads, 1GiB, 24 s: below the peak | 19,700 | 127, 308 | 147, 281 |
| 64 | 4,032 threads, 2400MiB, 20 s | 58,500 | 126, 502 | 143, 374 |

## 600 peers

All 600 had joined when `status` first ran, 40 s after the start. The tunnels of two machines then failed, and the first
benchmark did not finish. We killed every peer at once and restarted the other 598; the slowest was ready after 11 s.
One run each.

| Benchmark | Result |
|---|---|
| `hot-shot --readers 500 --rounds 3`, 500 machines | p50 1.85 s, p99 3.98 s. One reader alone took 2.85 s, so 1.4 times that. The busiest peer sent 2.17 times the mean |
| `shot-load --shots 4 --large-shot-files 0 --rate 100 --save-rate 100 --duration 20s --publish-interval 0`, 598 machines | p50 1.03 s, p99 2.97 s. p99 by class: cold 3.08 s, warm 0.97 s, pinned 24 ms |

The lone reader is one sample, and its peer had just restarted and had few connections, so the 1.4 is optimistic.
Against the median cold load of the second run (1.38 s), the ratio is 2.9. Round trips and new connections probably
limited both: the leader used at most 1.5 cores, and a sampled peer under 0.5.

**Saves were slow in the shot load:** p50 115 ms and p99 6.5 s from the intended start. All 100 saves/s came from four
mounts and went to files that hundreds of peers were reading. Each must revoke those leases, saves of one file queue
behind each other, and the leader counted 1,058 revocations over all runs that waited for the lease to expire. The next
section separates these causes. The same saves are why warm loads were slow.

## Why those saves were slow

One machine could not reproduce it: 500 mounts on the seven cores that were free only timed out. So 500 peers ran on 250
three-core machines, with new histograms of dials and of each method's calls. The command was the `shot-load` above, for
10 s. It now also reports `save-calls`, a save without its wait for earlier saves of the same file. p50/p99 in ms:

| Connections | `hot_blocks` | Loads | Saves | Their calls alone |
|---|---|---|---|---|
| None: 10 s after a restart of all peers | `readers` | 1718/3982, 1318/3080, 1308/3715 | 170/5559, 127/4102, 101/2650 | 93/495, 81/418, 74/363 |
| | `upstreams` | 1131/2573, 1110/2515, 1579/5378 | 62/587, 56/582, 90/1871 | 50/201, 49/202, 72/304 |
| Open | `readers` | 1079/2389, 973/2025, 981/3387 | 59/464, 58/867, 76/702 | 52/186, 52/199, 61/248 |
| | `upstreams` | 844/1912, 874/1921, 930/3041 | 48/259, 58/568, 61/437 | 45/135, 51/174, 53/191 |

The policies alternated. The hosts were slower during the third runs, in which single readers took up to twice as long.
The three `upstreams` runs had the last three limits of [hot-blocks.md](hot-blocks.md) in turn, so the kept one has only that
third run, and its 5,378 ms is the worst figure here.

- **The seconds were a queue.** Each of the busiest files gets six saves a second, one at a time, and a save by rename
  is three transactions. Once its calls take over 167 ms, the queue grows for as long as the run lasts.
- **A burst of dials pushed the calls over that limit.** The 598-machine run also followed a restart of all peers. Here
  the peers dialed 251,000 times, at 36 ms each, against 970 times with open connections. In a run on smaller
  machines, handshakes were a third of their profile. On the busiest writer, 4.9% of stores and 6.2% of commits took over 64 ms,
  against 0.1% and 0.5%. A transaction waits for its slowest holder and its slowest lease holder.
- **Not the cause:** revocations by themselves. With open connections a commit took 14 ms on average, revocations included.

| Change | Gain by itself |
|---|---|
| [Upstreams](hot-blocks.md#upstreams) | The table above; 185,000 dials instead of 251,000 |
| Verify a certificate once on each side, not twice | `BenchmarkDial`, CPU ms of both ends: 2.46, 2.76, 2.54 before; 2.12, 2.41, 2.21 after |
| Keep idle bulk connections for an hour, not 5 minutes | Not measured over an hour. A peer that loads a shot every 10 minutes then has the table's open connections. They cost about 40 KiB at each end |

Not built: sending the first request without waiting for the other side's preface would save one of a dial's three round
trips, but a refused certificate would then look like a lost reply. The post-quantum key exchange is a quarter of a
handshake, and stays.

What is left of a load: 0.45 s for a warm one, which reads the just-saved files again, and 16 MB of 256 KiB blocks for a cold one.

**Seven stale answers were reported** in the first two `upstreams` runs. The check compares the clocks of two machines, and
allows 50 ms between them. The five answers that the reports showed came from two readers. Those were then measured to be 63 and
69 ms ahead of one writer, and the second 55 ms ahead of the other; only one of the 250 was further ahead. We set all clocks to
one machine's and kept the 50 ms. The eight later runs had no wrong answer.

## One directory

`pumalo bench shared-directory`, 500 threads.

| Mounts | Creates/s | Limit |
|---|---|---|
| 16 | 558 | One create at a time for each mount |
| 64 | 159, 1,246, 1,281 | The same, at about 43 ms each. The first run met the starvation that save-path.md describes |
| 500 | 1,529, p99 715 ms | The batcher: one machine used 1.3 of its 2 cores, and the others 0.3 or less |

The target of 5,000 is missed. The batcher stores each new file's root as well as the directory's nodes. Having the
origin store that root would remove three of its requests for each create; that was not built. Other peers now store those blocks;
see [save-path.md](save-path.md).
