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
| Readers received 1.15 times the shot: the prediction of a subtree ran on into other shots | [Stay within the directories that were read](readahead.md) | 1.03 |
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

**The small shot pays for the [bounds on wasted bytes](readahead.md), and not for the swarm.** Five builds up to bc5af44 were level with 1b1435e.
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
