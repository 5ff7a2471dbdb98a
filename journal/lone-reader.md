# A lone cold read became slower

On a quiet machine with 16 peers, `bench large-file` read 2 GiB in 1,708-1,854 ms with the swarm, against 1,364-1,453 at 62e90e5, in three alternating runs and at equal CPU time.

## What it waits for

The traces are of `dd bs=1M` on a restarted peer with empty caches, on a machine that others kept busy.

| Suspect | Measurement | Conclusion |
|---|---|---|
| The scheduler's window, ramp or ticks; the distance of readahead | In a read of 1 GiB, which takes 0.9-1.5 s, READs waited for a block 7-12 times, for 18-59 ms in all | No |
| Twice as many requests: 3,346 against 1,730 | With the disk cache off, the peer takes 3.6-3.8 CPU seconds, as 62e90e5 does with 3.3-3.8 | Not by CPU time |
| The ceiling | A file in the peer's memory is read at 1.4-1.6 GB/s. The program's own thread is then 85-90% busy, mostly allocating pages | 62e90e5 was at this ceiling |
| The time of each READ | The kernel keeps at most two of 1 MiB in flight. The FUSE readers took 851 ms for a GiB, against 789. Proposing ranges was 72 ms of that, against 24 | A READ takes as long as the program's own work, so each added microsecond counts |
| A wake-up for each READ | No reader spun while a large READ ran, even if that was only being copied | The same |
| The disk cache | It now keeps every block, where 62e90e5 skipped 70%. The first burst passed its limit of 16 MiB for direct writes, so most went through the page cache: 10-13% of the peer's CPU time | A part |

## Each change

| Change | Measurement |
|---|---|
| The page cache takes the writes only when the queue is within 48 MiB of its capacity | 700 MiB on the busy machine, five alternating runs: from 659, 733, 802, 807 and 934 ms to 589, 609, 652, 750 and 845. **On the quiet machine the benchmark gained nothing**: 1,864, 1,793 and 1,770 against 1,311, 1,413 and 1,416 at 62e90e5 |
| Ranges that are 2 MiB or more ahead are proposed on another goroutine | It takes 72 ms for each GiB out of the READs |
| A reader spins beside a large READ unless a handler has blocked | Not measured by itself |

With the last two, a quiet machine read 2 GiB in 1,512-1,581 ms instead of 1,770-1,864, where 62e90e5 takes [1,354-1,447](time-at-full-size.md#one-machine).

## Wrong guesses

- That the reader waits for the network, since its CPU time is equal.
- That the disk cache was the whole cause. Five runs on a busy machine suggested it. This disk writes 0.8 GB/s, so it cannot take such a read directly in any case.
