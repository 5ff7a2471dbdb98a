# The memory that a block passes through

## Problem

The p99 of a crowd is machines that lose half of their CPU time to their hosts, so only less CPU time helps it. A peer took 13.4 CPU seconds for a GiB on 245 machines (d4a30f0).
The largest item of eight peers' profiles, 14.5%, was the copy of a received block into its new buffer. Nearly all of that is the first touch of each page. Allocation was another 8.5%.

These virtual machines return free memory to their hosts. On one of them, touching a GiB takes 0.5-0.6 s if the guest has used those pages recently, and 2.1-2.5 s otherwise. The profiles imply about 4 s on the others.
A reader touched 0.7-0.8 GB: the memory tier's 512 MiB, and the collector's headroom.

## Method

`pumalo bench crowd --reuse-shots` on a local cluster in a network namespace, with all peers restarted and their caches emptied before each run. Each reader has two cores and `GOMAXPROCS=8`, and `tc` limits
its link. The load average from other work was 15-130, so CPU times vary by a tenth. Figures are the means of the readers.

| Setting | Readers | Shot | Link | Caches |
|---|---|---|---|---|
| Long | 6 of 20 peers | 1 GiB | Receives 1 Gbit/s | On the disk |
| Wide | 16 of 24 peers | 400 MiB | Sends 500 Mbit/s | On tmpfs |

In the long setting `perf` gave page faults 3.4 of 7.4 CPU seconds on memory that the host had taken back, and 0.6 of 4.9 in the next run. Nothing else differed by more than 0.1 s.

## Design

**Pools alone would not have helped**, because the memory tier keeps each block until it is full. So there are two parts.

1. **A delivered block leaves early.** Once the live mount has put all of a large block into the kernel's page cache, and the disk cache or the store has it, only other peers need it in memory. It moves to a queue of
   64 MiB. A peer that is further behind is served from the disk, with `O_DIRECT`, which touches no new pages either. A block that a local program reads from the disk cache stays like any other: the page cache has evidently not kept it.
2. **Buffers are reference-counted** from the socket or the store, through the memory tier and the disk cache's queue, to the FUSE reply or the response to a peer. A response with one block becomes that block's memory. The blocks of a longer one are copied
   into buffers of their own, so that no block keeps its neighbors alive.

Wrong bytes are the worst outcome, so the counting is optional:

- A buffer is Go memory. A reference that is never released costs one allocation, and nothing else. Every caller without a `Scope`, such as a tree node's decoder, gets such a reference.
- Only a `Scope`, the memory tier and the disk queue release, and each releases exactly what it has retained. A load gives a reference to each waiter's scope before it wakes them.
- Each use of the memory has a new `Buffer`, whose count never rises from zero. So a lock-free lookup that races with an eviction is a miss, and never another block.
- In tests, and in the nodes that they start, a buffer is overwritten at its release. Without the waiters' references, `TestReusedBuffersGiveNoWrongBytes` reports about 190 wrong reads.

## Each change

| Change | Setting | | Without | With |
|---|---|---|---|---|
| Both parts | Long | Peak memory, MiB | 729, 730, 727 | 272, 276 |
| | | Page faults, thousands | 172, 169, 170 | 51, 53 |
| | | Allocated, MiB | 1,254, 1,214, 1,236 | 304, 314 |
| | | CPU seconds | 7.4 (new memory), 4.9, 4.6 | 4.5, 4.1 |
| The buffers alone, in runs whose disk was too full for the cache | Long | Peak memory, MiB | | 567, 579 |
| | | Allocated, MiB | | 641, 643 |
| One list of large buffers instead of `sync.Pool`, which kept one for each of eight processors | Wide | Peak memory, MiB | 310, 320 | 246, 253 |
| | | CPU seconds | 2.46, 2.53 | 2.21, 2.14 |

The direct reads for peers were not timed. Their test shows that the page cache stays empty.

With these and [fewer wake-ups](wake-ups.md), a lone cold read of 1,280 MiB on 16 peers, with stores and caches on tmpfs, in three alternating runs:

| | 62e90e5 | d4a30f0 | 28bc0028 |
|---|---|---|---|
| Time, ms | 1,127, 1,742, 1,528 | 1,722, 1,614, 1,885 | 1,294, 1,195, 1,589 |
| The reader's CPU seconds since its start | 4.2, 4.1, 4.3 | 5.4, 5.8, 5.1 | 4.4, 4.9, 4.6 |

## On 245 machines

The first crowd of 1 GiB, one run each. The second had quieter hosts, and also [defers the archive](peak-cpu.md), which accounts for most of the bytes saved. So the gain is not that of these changes alone.

| | d4a30f0 | ebd8e3f3 |
|---|---|---|
| Load, median/p99, s; plain TCP | 23.1/33.6; 18.3/22.1 | 20.3/27.3; 18.3/20.5 |
| A peer's CPU seconds for the GiB, median/most | 13.4/17.6 | 8.4/12.3 |
| Shots that the median peer receives; that it sends; that the busiest sends | 1.06; 1.20; 1.41 | 1.02; 1.07; 1.18 |
| The copy into a block's buffer, % of the profiles | 14.5 | 3.8 |
| Stolen from the first 90% of the machines, and from the slowest three, % | 12; 56-64 | 5; 50-57 |

The slowest three still used all the CPU time that they got, and sent 5-10% of their links. Their peers took 9-10 CPU seconds, their tasks 5-6, and the kernel with the tunnel 5-8. We have no profile of those machines.
In the others' profiles, system calls are 27%, the cipher and the hash 14%, copying 10%, Go's scheduler 10% and allocation 7%.

Twelve recorded peers served at most 335 of their 4,000 blocks from the disk cache, and nine at most 10.

## Costs

- A second read that the page cache does not answer comes from the disk cache once, and is hashed again. That is a read after the kernel has dropped the pages, or by a task view, of a file that the live mount has read.
- At first a warm task's profile made the peer read delivered blocks ahead from the disk, which the kernel then never requested: 50, 33 and 32 MiB in three repeated loads of 450 MiB. The cache now remembers which blocks
  it has delivered, and reads none of those ahead. Reads of 16 of them show that the kernel drops pages, and clear that record. When one read sufficed, it was cleared in the third load.
- In the wide setting each reader served 60-120 of about 800 blocks from its disk cache.

## Independent check

An independent tester (a model) reviewed each holder of a `Buffer`, and found no use after its release. It then made eight runs of 100-120 s on eight local peers with poisoning, seven of them with a
`memory_cache` of 1-24 MiB. Seventeen processes on six mounts compared every byte of sequential, mapped, `O_DIRECT` and killed reads, task views, copies, partial overwrites and appends.

The faults were reloads (also with a new zone, and after a drain that the peer had missed), kills, pauses of 4 and 33 s, purges, a full cache disk, one peer's link at 0.2-20 Mbit/s, and peers of 62e90e5 and d4a30f0.
No call failed or returned wrong bytes, and a build with the race detector reported nothing. With 4 KiB of the expected bytes changed, the comparison failed 82 times in 5 s.

## Not built

| Option | Why not |
|---|---|
| The scope in the request's context | A FUSE request's context starts timers for any unknown key, and a nested call that keeps its result would inherit the scope |
| Epochs instead of counts | One stalled read would stop all reuse |
| Writing the disk cache from the blocks' own buffers | `O_DIRECT` needs aligned lengths and offsets, and segments are packed. The copy is 1.1% of the real profile |
| A record layer of our own below TLS's handshake, or responses as lists of buffers | The four copies that they save are about 4.5% of that profile, and a part of it would only move into the cipher |
| Dropping the kernel's pages behind a reader | The task pays [about half](cpu-per-request.md#huge-pages-for-the-heap-not-kept) of its 4 CPU seconds for their first touch, but a workstation with spare memory would lose its warm reads |

## Wrong guess

[That buffers are not the main cost](cpu-per-byte.md#wrong-guesses). Zeroing and collection are not, but a machine that has just run the same test hides the first touch.
