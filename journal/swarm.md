# The swarm on real machines

## Problem

494 machines took 48 to 56 s to load a new shot of 1 GiB, where plain TCP took 17. Five prefetchers each had their own limits, readers
wanted the same few blocks at once, and one peer sent the shot more than twice. [Two designs](swarm-designs.md) were compared in
[a model](crowd-model.md). This entry has what real machines then changed in the one that won (3f68e5d).

## Roofline

A reader must receive the shot, and the crowd must send as much as it receives. So the limit is the time of plain TCP while every
machine both sends and receives, which the benchmark measures in the same run.

| Machines | Link | The link's time for 1 GiB | Plain TCP, median/p99 |
|---|---|---|---|
| 32, with four cores | 1 Gbit/s | 8.6 s | 9.1/9.5 s |
| 495, with two cores | 500 Mbit/s | 17.2 s | 17.4/18.7 s |

## On 32 machines

Seconds, median/p99, of a script that reads the shot on four threads and checks nothing. Each row is one change to the first, and most had one or two runs,
so differences under 0.4 s are noise. **Save** is a bystander's median for 64 KiB, which takes 16 to 19 ms when idle.

| Change | Load | Save, ms | Kept |
|---|---|---|---|
| The model's scheduler | 10.6/13.2 | | |
| Spare a source that answers later than the mean | 10.5/11.1 | | Yes |
| With that, 10 ms of queueing | 11.05/11.8 | 78 | No |
| With that, 45 ms of queueing | 10.1/11.4 | 217 | No: 25 ms |
| With that, 6 sources and a larger first window | 10.2/11.4 | | Yes |
| A source paces its answers by the receivers' receipts (99a68f8, removed by 102a7f1) | 14.5 to 18.4 | 49 to 56 | No |
| The same, but it refuses what it cannot send soon | 11 to 12 | 108 | No |
| A low-priority type of service on the bulk connections | No effect | No effect | No |

**The bystander's target, twice the idle time, is missed at 7 to 8 times.** A save crosses the queues of its own link and of three holders', and
full links need those queues. Every setting that shortened them cost the load more than 5%, and none reached the target. A switch or a
queueing discipline that separates flows would help, which these links did not have.

Other readers, with the kept settings: a random order of files 11.6/13.3; one thread 10.9/12.6; one large file 11.55/12.05 against TCP's 9.4/10.0.
Two zones took 10.35/10.92, and 10.21/10.71 with 2 Gbit/s between them.

## On 495 machines

The same script, unless stated.

| Finding | Change | Effect |
|---|---|---|
| Links ran at 41 of 59.6 MiB/s. Readers shrank their budgets for queues that were at the sources | Keep 4 MiB in flight unless the mean latency has risen by 100 ms | 50 MiB/s |
| Readers received 1.15 times the shot: the prediction of a subtree ran on into other shots | Stay within the directories that were read | 1.03 |
| Readers dialed holders for blocks that were then declined | Bound a reader's blocks at holders, halved by each decline | Not isolated |
| | 7 MiB in flight | Median 21.7 s, against 21.7 to 24.1 |
| | 2.5 times the random delay in the order of blocks | None |

`pumalo bench shot-load`, which also checks every byte and makes the failed lookups, then gave:

| | Load | Plain TCP | Received | Busiest sender | CPU, s/GiB | Save, ms, and idle |
|---|---|---|---|---|---|---|
| Before (1b1435e), one run | 55.7/64.3 | 17.4/23.0 | 1.43 | 2.23 | 30.7 | 527, 56 |
| The swarm (892a987), two runs | 25.9/26.5, 26.2/27.5 | 17.4/18.7 | 1.03 | 1.43 | 12.8 | 296, 41 |
| With 24 readers killed or paused | 26.7/28.0 | | | | | |

That build set the values of 892a987 at run time.

**The targets, 1.2 and 1.1 times TCP, are missed at 1.5 and 1.45.** The 8.5 s above TCP:

- 2 to 3 s pass on the thousand small layers, with idle links. They took 1.8 to 2.2 s by themselves.
- About 3 s come from running at 50 instead of 59.6 MiB/s. The two cores were 75% busy, with time stolen by their hosts.
- 2 to 4 s are the difference between the benchmark and the script, on those same cores.

## Wrong guesses

- **That the model's 1.09 would hold.** It charges nothing for CPU time, and its sources all answer equally fast.
- **That the small layers were bound by CPU, because no setting of their seeding changed their time.** The settings had no effect for another reason: in 892a987
  a holder never declined a block that a program waited for, and named no readers for it. That was found afterwards, and bc5af44 has not run on 495 machines.
- **That a first run is like the others.** It took 34 s, with new connections and memory that the virtual machines had never touched.

## Overloaded sources

Two tests of the busiest sender failed in a tenth of their runs, and the model's slowest reader took a fifth longer than its median. In each case
a few early readers served too many others. These are from the fake clock, and none has run on separate machines. The model loaded 512 MiB.

| Change, by itself | Measure | Without | With |
|---|---|---|---|
| Holders also seed a block that only busy sources offer | Copies that the first of 13 readers sends, 30 runs | 1.23-2.48 | 0.90-1.52 |
| | Their slowest load, ms | 186-325 | 177-226 |
| | The model's p99 over the link's time, 96 peers | 1.27, 1.34, 1.40 | 1.29, 1.30, 1.38 |
| A reader takes up to 12 sources while fewer than three are available | That p99, 32 peers | 1.16, 1.20, 1.31 | 1.01, 1.01, 1.21 |
| | 96 peers | 1.23, 1.31, 1.35 | 1.17, 1.18, 1.30 |
| A holder names a reader of a block at most seven times a second | Busiest of 150 readers of one block, over the mean, 36 and 32 runs | 8.2-16.3 | 5.1-9.2 |
| | That p99, 32 peers | 1.01, 1.01, 1.21 | 1.03, 1.05, 1.10 |
| | 96 peers | 1.17, 1.18, 1.30 | 1.17, 1.18 |

On 32 peers, always taking 12 sources gave 1.03-1.10, but doubles the wants of every small load. Nine gave 1.08-1.21, and more only while none is
available 1.09-1.21.

## What one machine lost

32 peers and 8 mounts, with stores in memory. The three workloads run in turn on one cluster, and the two versions alternate three times.
**The small shot and the large read are still regressions.**

| | 1b1435e | The first swarm, in earlier runs | Now |
|---|---|---|---|
| The small shot, p99 in ms | 368, 386, 411 | 447-454 | 424, 442, 445 |
| Sparse texture reads, p99 in ms | 1.9, 2.1, 2.7 | 2.9-3.5 | 2.5, 2.5, 3.1 |
| Cold read of 2 GiB, MB/s | 1,245, 1,276, 1,316 | 690-765 | 860, 1,002, 1,068 |

Each version's first run, on new memory, is left out: they then read 317 and 453 MB/s.

**The large read waited for the sources of the loads before it.** On a new cluster it gets 1,090-1,225 MB/s. Each block waited 75 ms for offers, which
a window of 64 MiB does not cover. Nothing now waits once 32 answers of holders have named no reader. At first an offer also reset that count, and the read
stayed at 705-780, because sources offer the blocks that they store. The remaining gap is not traced.

**The small shot pays for the bounds on wasted bytes, and not for the swarm.** Five builds up to bc5af44 were level with 1b1435e.
On the later code, three runs each:

| | p99 of all loads | Median of a just-published shot |
|---|---|---|
| Unchanged, two runs | 442-445 | 368-374 |
| No bound on first blocks | 398-432 | 325-349 |
| A larger budget for roots | 437-476 | 347-379 |
| Both earn room by what the task reads | 409-429 | 332-349 |
| Neither bound, the headers of all large files, and no wait for a replaced directory | 390-408 | 309-325 |

The fetched bytes were equal within 2%, so on this job the bounds only delay. First blocks now share the walk's fifth of the bytes read. That keeps a long-running
process from losing them for good, but recovers little here. A bound that follows the share of first blocks that were used is not built.

| Also tried | Result | Kept |
|---|---|---|
| Outside a crowd, the next 9 MiB count as due | The large read gets 920-1,000, the small shot nothing, and a first reader sends 3.7-5.4 copies | No |
| No pause for a backlogged disk cache; no random order; no chunk index | Each under 10% on a new cluster's large read | No |
| Urgent messages every 0.25 ms outside a crowd, instead of 2 | A replaced directory's load on the fake clock, 58 to 53 ms | Yes |
| No wait for offers of large blocks, or of small batches | No gain in the tail on the fake clock | No |
| One answer without a reader ends the waits | Batches miss their source, which only a third of the holders know | No |

## The second port

The swarm was left out of 62e90e5, and came back in 637dea1 without deltas and compression. The sections above describe 26137bb. Since then:

- One goroutine owns the scheduler. It applies all queued events and plans once. An event for which nobody waits wakes it only after 20 ms.
- Predictions no longer pause for the disk cache, which now writes as fast as its disk.
- `replication.Swarm` is method 311. Holders serve modes 0, 3 and 4 of earlier releases without declining, and never name those readers.

Unless stated, figures are from [the event model](crowd-model.md#the-event-model): seconds as median/p99, one seed each. Differences under 2% of a median, or 5% of a p99,
are noise. The model's costs were raised twice on the way, so compare only within a row.

### Small loads wait for nothing

In 26137bb a batch waited for its sources' offers: two round trips for a hit, and a timeout for a miss. That failed the released bound of
`TestProfileFollowsAReplacedDirectory`, with a median of 54 ms against 50. Without the wait it took 40.

Now nothing waits for an offer outside a crowd. A batch of small blocks goes to a recently named source at once, as a guess. A hit costs one round trip for the batch, and so does a miss,
after which that source gets no further guess. Large blocks use the offers that arrive while they wait for the budget anyway.

A lone read of 768 MiB on 12 local peers, at a load average of 120, alternately: 728 and 777 MB/s for 62e90e5, and 707 and 634 for 2ecbdff, with 4.1 and 3.7 against 4.1 and 4.1 CPU-seconds at
the reader. That machine was too busy to show a difference of 10%, and the later doubling of the first window was not measured.

### A few readers are no crowd

On an idle machine with 16 peers and 8 mounts, 8c7c5da took the small shot's p99 from 0.44-0.53 s to 2.2-2.5 s, and a large read from 1,200-1,300 to 933-1,000 MB/s, in three alternate runs. Neither model showed that: their tasks
predict every block, and their round trips are ten times as long. `offer_wait_seconds_total` did, with 2.5-3.0 s on one peer.

One decline started the spread. Offers then kept it, and only an answer of a holder could end it. Meanwhile each unpredicted read waited for a want and an offer, each up to 12 ms, where its holder takes 0.3.
Now small and awaited blocks wait only once a holder has reported eight recent requests. The worst peer's wait fell to 0.13 s.

The first guess was that a burst of answers doubled the spread too often. Limiting that left the wait at 2.5 s, and doubled the declines of a modelled crowd.

Outside a crowd, blocks are now also fetched in order, and the window grows four times as fast. Both aim at the large read, and the machine was too busy to measure either. With all of these, the modelled crowd of 96 in
[Slow machines](#slow-machines) takes 11.02/13.80.

### The start of a crowd

Readers learned of a crowd only from declines, and a holder sends an awaited small block 32 times before it declines. By then each reader had dialed most holders.
A holder now reports each block's recent requests, and four of them start the spread. A due block waits if any neighbor wants it too, whichever wanted it first.

| 128 peers, 256 MiB | Layers | Load | Messages | Dials |
|---|---|---|---|---|
| 637dea1 | 1.04/1.12 | 5.60/5.69 | 6,085 | 81 |
| Recent requests, followers, and offers on requests, not measured apart | 0.91/0.99 | 5.47/5.53 | 6,169 | 63 |
| With those, urgent messages every 10 instead of 2 ms | 0.80/0.87 | 5.35/5.41 | 4,921 | 63 |

The longer interval has a price: if no root is predicted, the layers take 5.4 instead of 3.8 s.

### Tiles

| A farm of 160 peers, each change by itself | Without | With | Kept |
|---|---|---|---|
| The holder with the least latency, which also has a connection | 4.46/5.82, 159 dials | 4.16/5.51, 124 dials | Yes |
| Tiles bypass the scheduler in a crowd, and nothing waits outside one | 4.52/5.78 | 4.46/5.82 (a) | Yes |
| Predictions yield to delayed tiles, with limited downlinks and caches that are prefetched early | 6.30/9.16 | 6.12/8.53 | Yes |
| The window aims at 10 instead of 25 ms of queueing | 3.63/5.75 | 3.50/4.88 | Yes |
| Outside a crowd, one block at a time from each source | 4.15/5.16 | 4.16/5.51 | No |
| Outside a crowd, large blocks only from holders | 3.62/5.66 | 3.67/5.53 | No |
| A holder forgets a sent block after 0.2 instead of 1 s | 4.16/5.51 | 4.09/5.50 | No |
| After eight tiles that needed a dial, connect to a holder of every bucket (150 first tasks among 495 peers) | 3.59/6.00, 291 dials | 3.21/5.98, 380 dials | No: it helps only the first task after a start, and not its tail |

(a) Also with the limit of one block for each source. These farms seldom formed a crowd.

On 245 real machines, d513ad4 had the first three. A tile request took 10 ms on average there, with a round trip of 2.7. The model has about 8: processor time at both ends, stolen time,
and the holder's uplink. **A tile is one request, but it still waits in the queues of busy links**, its holder's and its reader's. Only pacing at the sender would prevent that, which needs the link's rate.

### Queues at the sources

A source was asked for a quarter of the reader's budget, so the few that had a new block took all requests for it. Each source now has its own budget, which shrinks to 512 KiB while its answers wait for 15 ms.

| 64 peers, 512 MiB | Load | Uplink queue in ms, p90/p99 |
|---|---|---|
| A quarter of the budget | 9.53/9.64 | 66/104 |
| Its own budget, at least 512 KiB | 9.21/9.33 | 52/76 |
| At least 256 KiB | 9.04/9.33; with limited downlinks 10.05/11.17 against 9.94/10.19 | 36/53 |

### Slow machines

The guess was that slow machines pass on too much. They do not: a reader that is behind has nothing to offer, and holders that answer late are avoided. In the model the slowest of 245 sends 0.05-0.18 shots.
On real machines the three slowest of a farm used 3-5% of their uplinks, against 20% for the others. So the others make up for them: the median reader of a real crowd sent 1.16 times the mean,
which takes 19.7 s of its link. That crowd took 23.0 s, and plain TCP 18.8.

What is left of the slowest machine's time is its own bytes and messages. With 3% of the peers losing 60% of their processor time:

| Change, by itself | 96 peers, 512 MiB | 245 peers, 384 MiB | Messages on 245 | Kept |
|---|---|---|---|---|
| None | 10.66/15.54 | 8.63/10.30 | 6,917 | |
| Messages every 100 ms, and urgent ones every 16, instead of 50 and 8 | 10.74/14.01 | 8.58/9.83 | 5,854 | With 12 for urgent ones |
| Runs of up to 1 MiB of any offered blocks | 12.27/14.78 | | | No: rare blocks spread later |
| Runs only of blocks that half of the sources have | 10.97/15.22 | | | |
| The longer intervals, and runs of blocks that 70% have | | 8.63/9.90 | 5,388 | Yes, for the messages |
| Wants go to unproductive sources every 200 ms | 10.74/15.56 | | | No |
| A transfer is late at 2 instead of 4 times the mean latency | 10.96/15.07 | | | No |
| 8 or 20 instead of 12 sources | 11.19/15.43, 10.89/15.17 | | | No |
| 64 instead of 24 MiB of early predictions | 10.56/15.36 | | | No |
| 8 instead of 4 MiB in flight | 10.31/16.88 | | | No |

In a real crowd, fetching and serving were about half of the peer's processor time, of which planning was a tenth. Replies to the kernel were a third.

### Zones

Each holder sent a block to another zone twice a second. Now all readers of a zone ask the same holder of a block that has none in their zone, and that holder declines each new reader once.
With 32 peers in two zones, 0.12 instead of 0.53 shots enter a zone, where an eighth of the blocks must. The load takes 9.09/9.15 against 9.13/9.22.
A reader whose named sources are gone waits 0.3 s for each window of such blocks. This has not run on real machines.

### Real machines

245 machines with two cores and 500 Mbit/s, one run each. The builds also differ in leases, uploads and predictions.

| | d513ad4 | 0f01452, with the budgets of sources and the longer intervals |
|---|---|---|
| Crowd, s; plain TCP | 23.0/33.6; 18.8/27.6 | 22.1/29.8; 18.1/23.3 |
| Its requests, and other messages, for each peer | 4,560 and 7,545 | 4,488 and 6,313 |
| Time in which one of its threads waited for an offer, s | 9.6 | 9.6 |
| Farm with cold caches, s | 8.2/23.8 | 7.0/14.1 |
| Its mean request for a tile, ms | 10.3 | 8.1 |

So runs seldom form: a reader that keeps up with the crowd finds few blocks that most sources have.

## Messages in a crowd of 495

The first crowd of 088713a on 495 machines took 25.1/33.1 s, and plain TCP 17.6/28.4. Each peer made 4,350 fetches and sent 7,300 other messages, and some sent 25,000. It dialed 205 holders, which declined 199 blocks.
The peers with the most messages had spent part of the load outside the crowd's mode, in which urgent messages leave every 0.25 ms and blocks go to their holders at once. One answer without demand could end that mode.

The event model now also charges 7 s for reading a GiB through the mount and 1 ms for each file, and draws each machine's stolen share. These are single seeds, median/p99. Differences under 2% of a median, or 5% of a p99, are noise.

    go test ./internal/replication/swarm -run EventModel -v -peers 200 -shot-mib 384 -window-mib 192 -gibibyte-cost 10s -stolen 0.1 -stolen-sigma 0.8

| Change, by itself | Load, s | All messages | Swarm messages | Kept |
|---|---|---|---|---|
| None | 9.69/12.77 | 6,036/9,495 | 1,810/5,294 | |
| A large crowd keeps its spread for 16 answers without demand. Declines fall from 102 to 67 | 9.51/12.92 | 5,482/9,922 | 1,482/6,030 | Yes |
| Offers go with the answers to requests | 9.65/13.06 | 5,555/10,385 | 1,379/6,556 | Yes |
| Urgent messages every 30 instead of 12 ms | 9.69/12.98 | 5,573/10,719 | 1,425/7,659 | With 20 |
| Pairs of blocks, delimited by their hashes, that share one order and one request | 9.76/13.08 | 5,551/8,971 | 1,821/5,500 | No |
| Groups of up to four | 9.85/12.74 | 5,353/8,724 | 1,980/5,666 | No: they save a tenth of the messages, and no time |
| A large block's want is not repeated when it becomes urgent | 9.75/13.34 | 5,689/9,218 | 1,519/5,023 | No |
| A due block waits 600 instead of 250 ms for a neighbor | 9.69/13.09 | 6,035/9,405 | 1,843/5,246 | No |

| Each row adds to the one before | Load, s | All messages | Swarm messages |
|---|---|---|---|
| The spread is kept | 9.51/12.92 | 5,482/9,922 | 1,482/6,030 |
| A peer that sends over 100 messages a second uses the crowd's intervals | 9.44/13.28 | 5,347/8,411 | 1,370/5,085 |
| Other messages every 200 instead of 100 ms | 9.43/12.33 | 4,985/6,677 | 990/3,101 |
| Offers with answers | 9.33/12.37 | 4,703/6,361 | 719/2,952 |
| Urgent ones every 25 ms | 9.30/12.48 | 4,427/5,915 | 533/2,230 |

With 495 peers and the kept values, the load falls from 9.93/12.58 to 9.60/11.45 s, the layers from 2.25/3.62 to 1.91/3.14, and the swarm messages from 2,062/4,735 to 913/2,093.

**A wrong guess**: that the window is too short for the nine hops of a block among 495. A limit of 192 instead of 64 MiB changed the load of 300 modelled peers by 1%.

### What stands in the way

A fifth of the real peers sent under 0.75 shots, so the median one sent 1.22, which is 21 s of its link. They had fallen behind the others, and so had nothing to offer. Their peers used as much processor time as those
that also sent a whole shot, which suggests contended hosts. They could serve each other, if sources named them to one another. That was not built: sending costs about half as much as receiving and reading, and they are the p99.
The model has a ratio of only 1.10, so it could not have shown the balance. On 64 real machines the median peer sends 1.02 shots, and the first crowd takes 1.08 times as long as plain TCP.

With the changes of this section and of [the start of a load](load-start.md), among others, a first crowd on 64 machines took 18.9/22.3 s, and plain TCP 18.5/19.1. Two earlier runs took 19.2/22.6 and 18.5/20.9, so that size shows no gain in time.
The median peer sent 1,670 swarm messages instead of 2,620-2,860. The layers still took 1.1 s.
