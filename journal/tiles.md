# The tiles of a sparse task

## Problem

A farm task reads the header and eight random tiles of each of some 260 textures, on four threads. On 245 machines it waited for about 1,740 tiles in sequence, at 8 ms each, or 16 in the
peak, on a round trip of 2.8 ms ([the table](time-at-full-size.md)). That was over half of its load. The time is the number of dependent tiles, times the latency of one, and the dials of a first task.

## Where a tile's time goes

The question for separate machines: which part of a tile is ours? A temporary build took the kernel's receive timestamps at both ends, timed the handler, and modelled each uplink as a queue of the
bytes that the peer had written. It is commit b274fe2. 32 peers with two cores and 500 Mbit/s ran 088713a with it, on three shots. Each column is one
run of 30 s, and the peers restarted between the settings. The default ran first after the shots were written, so its farm may include the archive's backlog. Means in ms:

| | Farm | With 8 processors | With pacing | Peak | With 8 processors |
|---|---|---|---|---|---|
| From the holder's kernel to its goroutine | 0.52 | 0.21 | 0.33 | 0.91 | 0.31 |
| The handler: hand-off, disk, hashing and proof | 0.25 | 0.28 | 0.26 | 0.34 | 0.32 |
| Between the two kernels, on a round trip of 2.5 | 6.06 | 5.53 | 4.95 | 6.01 | 5.71 |
| Of that, the two modelled uplink queues | (a) | 1.08 | 0.52 | 1.25 | 1.24 |
| From the reader's kernel to its goroutine | 0.67 | 0.36 | 0.55 | 1.69 | 0.48 |
| The hand-off to the caller | 0.05 | 0.04 | 0.04 | 0.11 | 0.04 |
| **A request** | **7.58** | **6.44** | **6.15** | **9.08** | **6.90** |
| Requests over 12 ms, % | 12 | 7 | 5 | 19 | 9 |
| Cold load, median/p90, s | 5.5/7.3 | 4.7/6.3 | 4.5/6.1 | 6.9/12.8 | 6.4/9.1 |
| A save, median/p99 | | | | 37/279 | 29/173 |

(a) The model still held the bytes of the shots' writers, whose links had been unlimited.

A tile is one READ and one request, or two concurrent ones where it crosses a block. The headers' prefetch has loaded the tree nodes. About 2 ms between the kernels are neither the round trip nor a queue that we
fill. They are probably the tunnel's own wake-ups and stolen time, which we did not separate.

## Each change

### Spare processors

Go polls the network only on a free processor. With two, the mount's reader holds one while it waits for the kernel, so a disk call, a hash or the collector on the other delays every message. A peer now
has at least eight, and the kernel shares the cores. The waits at both ends fell from 2.6 to 0.8 ms in the peak, and from 1.2 to 0.6 in the farm, for no more CPU time (21.2 against 21.8 s in the peak). No other count was measured.

### Fewer dependent tiles

Random tiles cannot be predicted, so only fetching a texture whole removes its round trips. Sizes are log-uniform, and each octave has 43 files and 344 tiles. The first four octaves waste 3, 10, 25 and 56 MiB.
A task may waste about 45 MiB, which should leave 1,000 tiles. The fake tree had shown 871, but real peers waited for 1,300-1,740. A log of the planner's passes showed why.

| Cause | Change |
|---|---|
| The profile also lists the caches that its last tasks happened to read. They were proposed first, during the layers, and took up to 35 MiB. Three of four were never read | A listed whole file waits while more than 32 unopened tiled files precede it, and those lack room |
| Nothing was fetched whole until the task had read tiles itself, because a profile drops the tiles that vary | The profile says how many bytes of each file varied. The smallest files load during the layers, once the listing has settled |
| The choice counted the bytes that would be read as waste, so it skipped small files and later took larger ones | It counts only the waste. What will be read may use another eighth of the allowance |
| A process that outlives its load kept the earlier waste in every share of the allowance | That waste is set against what the earlier loads earned |
| In the peak, one new name a second from the same process would keep its trace from ending, so that no profile got a report (from reading the code, and the profiles' counters) | Fewer than eight new names in 1.5 s no longer extend a trace that has a session |

These were not measured apart. One machine, 12 peers, one cold task on each in turn; the reads that were not in memory, which include those of the peer's own store:

| | Before | After |
|---|---|---|
| Dependent tiles behind an established profile | 1,310, the mean of five | 1,007-1,043, in eleven tasks |
| Fetched over read, in those tasks | 1.14-1.33 | 1.24-1.40 |
| The same tiles beside 60 saves a second on each peer | Not measured | 957-1,030 |

A task without an established profile has only the start allowance. Its share for whole textures rose from a half to three quarters, and it gets 1 instead of 3 MiB of listed tiles that no second task has confirmed. On the
fake tree the share alone took its missed reads from 1,330 to 1,210. Before that, tasks that followed a running one waited for 1,320-1,660 tiles on real peers; we did not count them again.

**The bound holds only narrowly.** A profile predicts the mean of its tasks, and the task that read the least, 130 MiB, fetched 1.39 times that. One that reads far fewer caches than its profile's tasks exceeds 1.4.

### Connections before the tiles

On 495 machines a peer dialed 283 times in its first peak, for 60 ms each. Once 16 slices within 5 s have had no connected holder, a peer now connects to a greedy cover of all buckets, eight dials at a time. The
predicted headers trigger that during the layers. A tile prefers a connected holder, and if that one is slow it has another dialed in the background.

On the fake clock, with 245 peers, a round trip of 6 ms, dials of 35 ms, and 1,000 tiles on four threads, whose limit is 1.5 s:

| | Without | With |
|---|---|---|
| 264 headers were predicted a second earlier | 2.51 s, 318 connections | 1.70 s, 301 |
| 20 headers, at the same time as the first tile | 2.59 s, 254 | 2.17 s, 247 |

The connections include the overlay's. That clock charges nothing for the handshakes, which now fall into the layers.

### Together

The peak on 64 machines of the same kind, with 60 saves a second on each; one run of 7894e99. It also has this release's changes to saves, layers and directories, and its round trip was 2.1 ms.

| | 088713a on 32 machines | 7894e99 on 64 |
|---|---|---|
| Requests for tiles, for each task | 1,470 | 1,110 |
| Their mean, ms | 9.1 | 6.2 |
| From the end of the layers to that of the textures, by the medians, s | 4.1 | 2.1 |
| Cold load, median/p90/p99, s | 6.9/12.8/19.9 | 4.5/5.7/10.0 |
| Blocks fetched over bytes read | Not computed | 1.24 |

The hosts differ, and the runs did not alternate. That cluster needed no early dial, so only the fake clock has shown their gain.

The small shot fetched 161 and 175 MB with the changes to whole textures, and 168-174 with the profile's varying bytes ignored and the earlier share. The machine was too busy to compare its times.

## Not kept

| Option | Measurement | Why not |
|---|---|---|
| Pace large frames in pieces of 59 KB, so that the uplink's queue stays under 1.5 ms | The farm's column above. Against the run with eight processors, 0.6 ms less between the kernels, or 0.15 s for a task | It was told the link's rate. An estimate that is too low would slow a crowd and a lone read, and one that is too high gains nothing. A queueing discipline that separates flows does this in the kernel. b274fe2 has the code |
| An earlier hedge | With eight processors, 7% of the requests take over 12 ms, and 3% over 16 | A hedge at 12 ms would use the whole budget, and by calculation saves about 0.2 ms of the mean. Not built |
| Stored outboards, so that the first slice hashes no whole block | The whole handler takes 0.3 ms | Not built |
| The whole allowance for textures | By calculation 13 MiB more save 85 tiles | A task with few caches would fetch 1.45 times its reads |
| Caches during the tiles | A wasted MiB saves 5 ms on a random quarter of the caches, and 14 ms on a texture of 1 MiB | Calculated. They load early if the textures leave room |
| Keeping idle paths warm, for networks that delay the first packet | On 495 machines a tile took 12.7 ms in the peak, and on 245 it took 16 | No sign that it matters |

## Wrong guesses

- That the uplink's queue was most of a tile's excess. It is a quarter, and our own runtime was more in the peak.
- That the first run of the planner's log showed a fault. The test cluster's small disk cache had limited all predictions to 12 MiB.
- That a file of five times the bytes read may be fetched whole. A read of 4 MiB in each file of 20 MiB then fetched 1.47 times its bytes. A class with long runs no longer counts as tiled.

## What stands in the way

A task behind a profile still waits for 1,000 tiles, which is 1.7 s at 6.9 ms, and the first tasks of a shot for 1,200 or more. Only a looser bound on waste removes more. The slowest tasks run on machines that lose 35-50% of
their CPU time; the slowest of the 64 lost 47%, and took 10.5 s.
