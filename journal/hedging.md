# Slow and paused holders

## Problem

A killed holder refuses connections at once, but a paused or slow one is silent, and the transport gives up only after
3 s. The target allows twice the p99 without faults. The figures with exact times are from tests on a fake clock, with a round
trip of 0.5 ms and 8 peers; the slow peer adds 200 ms each way.

## Reads

A request runs on the reader's goroutine. A timer repeats it at another holder after twice the smoothed latency plus
four deviations, and at least 5 ms. A holder that loses to its hedge is avoided for 0.1 s, doubling to 5 s.

The slowest series of 100 sequential reads with a killed, silent or slow holder took 1.2 to 1.3 times the series
without a fault (`TestReadTailWithAFailedHolder`).

The first version hedged every late request, from an initial delay of 5 ms. With 150 readers of one block, each made
three requests: when all requests are late, the cause is load. A reader now has at most two hedges against holders
that are not known to be slow, and starts at 25 ms. These two changes were not measured separately. On 64 real peers
at a load average of 140 on 32 cores, the holders sent 8% more bytes than the readers used.

## Writes

A copy is late only relative to a synced copy of the same block, so a stall of all disks causes no substitution.

| 200 sequential saves with a slow holder | Time |
|---|---|
| First version, worst of 12 runs | 19.5 s |
| Now, worst of 20 runs | 0.96 s |
| Without a fault, by calculation | 0.1 s |

Two causes were found by reading the code, and were changed together:

- The latency estimate took a sample from every answer, so the slow peer could raise the hedge delay above its own
  latency. It now samples each block's second synced copy.
- A substitute waited for all three overlay roots to acknowledge its publication, and in a small cluster the slow peer
  is often one of them. After 5 ms it now also looks itself up at the roots, and replies once that lookup finds it.

## Cost of a cold read

In `BenchmarkColdRead/small` (TLS on loopback, shared machine), the reader's side of this package took about 9% of the
CPU time; most of the rest was system calls, scheduling and garbage collection. Removing the deadline of a timely
request saves a timer at each end, but the gain was below the noise. Batching is what matters: a 4 KiB block cost 203
to 285 µs of CPU alone, and 55 to 138 µs in a batch of 256. BLAKE3 takes 53 µs for 256 KiB, about 5% of a sequential
read's CPU time, so the holder still verifies what it sends.

A wrong guess: the first sequential write reached 329 MB/s with a quarter of the CPU time in `pwrite`, which suggested
direct I/O. In alternating runs it was slower than all but the first buffered run (block-store.md).
