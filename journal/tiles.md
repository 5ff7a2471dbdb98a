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

## A starved reader

On 245 machines cold loads took 5.7-6.5 s at the median and 15-21 s at p99, on the machines that lost half of their CPU time. Twelve sampled peers had waited for 1,130-1,700 tiles in each task, where a profile should leave 1,000.

### Method

One machine. A peer without storage and `pumalo bench farm` shared two cores, in a network namespace of their own. 32 peers and one ring member ran in another. This kernel has no `netem`, so a relay between two TUN devices
added a round trip of 3 ms and limited each sender to 500 Mbit/s. It ran on the reader's cores, like the real tunnel. A real-time thread on each of those spun for 70% of the time, in random periods of about 10 ms. The guest's
scheduler sees such a thread, and a host's steal it does not, so this is the milder case. The reader restarted with empty caches for each run. Others loaded the machine heavily, so the counts are more reliable than the times.

| One cold task behind a profile, before the changes; seconds | Layers | Textures | Caches | A tile's request, ms |
|---|---|---|---|---|
| No spinner | 0.4-0.6 | 1.2-1.4 | 0.3-0.5 | 4.0-4.7 |
| With the spinners | 1.4-1.9 | 3.1-4.3 | 0.9-1.8 | 10-13 |
| The p99 of 245 machines, as differences of the phases' ends | 3.6-5.2 | 8.8-13.1 | 2.5-3.0 | Not measured |

So the proportions are those of the real tail, at a third of its times. The reader's own link is unlimited, as there, and no other reader shares the senders, which flatters the caches.

### The trace

By `perf`, without the spinners. A task costs the peer 1.3-2.0 CPU seconds and 25,000 context switches, itself 0.5-0.7 and 22,000, and the relay 0.4 and 6,500.

| | Round trips in sequence | The peer's context switches | The peer's CPU time |
|---|---|---|---|
| A tile that waits, with its share of the texture's other requests | One | Eight, of which three are threads of Go that find no work | 0.2 ms from the miss to the result |
| A layer | None, after the 20-45 missed lookups of the start | About eight. Two of three replies let the caller preempt the FUSE reader | About 0.2 ms in its handlers, of which the open has a third |
| A texture's open and header | None behind a profile | Not separated | |

| % of the peer's CPU time | |
|---|---|
| FUSE requests; of that the tiles' fetches | 40; 10 |
| Receiving responses | 21 |
| Verifying and caching predicted blocks; the disk cache | 15; 6 |
| Go's scheduler and monitor thread; growing stacks; its collector | 6; 2; 3 |
| First touches of memory, within the rows above | At least 12 |

**No cost stands out, but the number of tiles did.** Most tasks waited for 1,030-1,130, and some for 1,750-2,000 with the same profile. A log of the planner showed a different cause in each of the cases below. In all of them
the allowance that should have fetched the small textures whole went elsewhere, or was not used.

### Each change

| Cause | Change | Gain by itself |
|---|---|---|
| A profile's batches load concurrently. The last, with whole caches, sometimes overtook the textures. No tiled file then seemed to precede the caches, and they took the room | A batch with whole files waits for its predecessors | Two of about 35 single tasks had waited for 1,797 and 1,835 tiles; one of them was traced. No later log showed this cause |
| A profile offered the caches that two recent tasks had happened to read | Once a task skips over a quarter of the whole files, only those with the highest score are offered whole | Not measured apart |
| Behind a running task, its caches took the room before the allowance rose | Distant whole files wait for that rise | Not measured apart |
| The tiles of a small texture formed a run of a block by chance. That was the class's only run, so the class counted as streamed for the rest of the process | A class is streamed only if half of its files have a run | Two tasks in one process: 2,862 and 2,811 tiles before, 2,011 and 2,069 afterwards. On the fake tree 1,633 and 844 |
| A load that began before the previous one had read its caches kept that one's debt | Later earnings pay it | On the fake tree 1,311 and 995 |
| Wrong caches went on loading beside the right ones, when the link is the limit | Once a sparse task opens a class, its listed files get the walk's window. That now grows by the bytes that were used, and not by twice those | On the fake tree 36 and 1 MiB wasted during the caches |
| The caches that one load had skipped stayed first in line for the next load's allowance. The previous change made that likelier | A new profile drops them | One second task in twelve had fetched 48 MiB of them, and waited for 1,983 tiles |
| With reads of 8 KiB a tile took two or three requests in sequence | What has followed most tiles' first reads is proposed with the next | Textures in 2.03, 2.12 and 1.85 s against 2.33, 2.29 and 2.23, for the same bytes |

### Together

Two cold tasks in one process, 7 s apart, beside 60 saves a second, with the spinners. That interval is to these loads what 15 s is to the real tail's. All peers ran the same build, and the builds alternated three times, with three
seeds each. They differ only in these changes. No answer was wrong.

| Nine runs each | Before | After |
|---|---|---|
| Requests for tiles, both tasks | 1,892, 2,075, 2,794, 2,922, 2,952, 3,143, 3,152, 3,192, 3,382 | 1,930, 1,953, 2,001, 2,027, 2,046, 2,065, 2,094, 2,122, 2,714 |
| The slower task's load, s | 6.1, 6.4, 7.4, 8.0, 8.4, 8.8, 9.2, 9.4, 9.6 | 5.3, 6.0, 6.4, 6.5, 6.5, 6.6, 6.6, 6.6, 9.3 |
| The faster task's, least/median/most | 5.4/6.7/8.3 | 4.8/5.9/8.2 |
| The peer's CPU seconds, median | 4.09 | 3.73 |
| Fetched over read | 1.13-1.35 | 1.26-1.38 |

The slow run afterwards was not traced. Its first task took over 8 s, so the two overlapped, and a load has little room until the one before it has read its caches.

Random and reverse order, 64 threads, mappings and half-shared tiles gave the same counts before and after, within the spread of single runs.

| What it costs elsewhere; no spinners, three alternating runs | Before | After |
|---|---|---|
| One reader of a whole shot, s: without a profile; behind one | 2.81, 2.60, 2.66; 2.40, 2.81, 2.34 | 2.91, 2.40, 2.48; 2.50, 2.43, 2.20 |
| The small shot on six mounts without delay, median ms: cold; just published | 143, 254, 226; 186, 185, 214 | 133, 212, 197; 174, 200, 192 |
| Its MB from peers | 191, 194, 189 | 192, 195, 200 |

No crowd of many readers, and no separate machines, ran with these changes.

### Not kept

| Option | Measurement | Why not |
|---|---|---|
| Only 12 MiB of whole textures ahead of the task, so that they do not compete with the layers | Layers in 1.17 and 1.70 s against 1.38 and 1.80 with the spinners, and 0.49 twice against 0.43 and 0.57 without | Within the noise. Three of those four tasks waited for 1,450-1,600 tiles, and on a real link those bytes would delay the tiles |
| Fetch a block whole although its header is cached, which saves two copies | 1% less CPU time in merges, and 37 MB fewer allocations | 2-3% more bytes, at a bound that holds narrowly |
| Stacks of 32 KiB for FUSE readers and transfers, since the hash outgrows 16 | Growing stacks falls from 2.4 to 1.2% | Each blocked request would pay for it |
| `GOMAXPROCS` of 2 or 3; a nice value 10 below the task's | 3.5-4.2 s against 4.1; 6.6 against 8.0, for a task that read 59 MiB less. One run each | No clear gain. `SCHED_BATCH` took 45 s, and `SCHED_RR` 18 |
| More weight for a holder's first latency | On the fake clock, with one of twelve holders two round trips slower each way among 245: 4-24 delayed tiles of 1,000 against 18-31 | Readers already avoid starved holders: a tile takes 1.0-1.1 round trips |

**Wrong guess:** that the hand-offs of a tile were the tail. A starved core runs in bursts, and a tile's request and response probably need two different bursts however few threads take part. No setting of the scheduler changed a tile's 10-13 ms much.

## What stands in the way

| | Measurement |
|---|---|
| A task behind a profile still waits for 1,000 tiles, and a shot's first tasks for 1,370 | Files above about 1.1 MB cannot be fetched whole: a task that reads few caches already fetches 1.36-1.42 times its bytes. By calculation, halving the tiles needs 1.9 times |
| On a starved machine each takes 25-40 ms, by the phase's time | So 250 in sequence on each of four threads take 6-10 s. With the layers and caches, these changes should take the p99 from 15-21 s to about 12-16, and not to 10. That is an estimate |
| The caches cannot load during the textures | A task reads a random quarter, so three of four bytes would be wasted |
| The layers are 9,000 FUSE requests, beside 60 MB of small textures | They take 0.4-0.6 s on two free cores, with no round trip after the start, and 1.4-1.9 s on starved ones. Only a task view avoids the requests |
| The kernel's own readahead breaks the bound on bytes | A task fetches 1.5-1.65 times its bytes with reads of 8 KiB, and 2.0 times through mappings, as before these changes |
