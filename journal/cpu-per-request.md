# CPU time on a reader with two cores

The slowest machines set the p99 of a load, and they are slow because their hosts take up to two thirds of their CPU time. A crowd's GiB cost a peer 11-15 CPU seconds there,
against a [roofline](time-at-full-size.md#the-read-paths-roofline) of 2.3, and a task's 1,000 small files took 0.4-1.2 s. **Both are still far from their limits.**

Local figures are from a 32-core machine with a load average of 50-70, with the peer and the program confined to the same two cores.

## Where the time goes

Commit 088713a on 495 machines: Go's profiles of two peers, which omit the runtime's monitor thread. The shares overlap in part.

| % of the peer's CPU time | First crowd | Peak |
|---|---|---|
| Copying a payload into its new buffer, mostly the first touch of each page | 25 | 2 |
| System calls | 23 | 30 |
| Allocation; garbage collection | 7; 2 | 11; 3 |
| TLS handshakes | 7 | 9 |
| BLAKE3; AES-GCM | 4; 4 | 2; 3 |
| FUSE handlers, with the fetches and saves that they run | 8 | 18 |

Locally, by `perf`, for 500 warm small files on four threads. Each takes three failed lookups, a `stat`, an open, a read and a close.

| % | |
|---|---|
| 30 | Replies: `writev`, with the caller's wake-up |
| 20 | Lookups. The largest parts are the profile's trace (3), two reads of the boot clock (2) and the predictor (1.4) |
| 12 | Go's monitor thread and scheduler |
| 10 | Receiving requests and waiting for them |
| 9 | Opens, of which the log of base versions is 2 |

## Each change

**Raw system calls on the FUSE device.** A reply wakes its caller, which takes the reader's core while the reader is still in `writev`. Go's monitor thread sees a call that has
lasted 20 µs, hands the processor to another thread, and goes on polling every 20 µs. [An earlier test](cpu-per-byte.md#raw-system-calls) on 32 cores had found no gain, because there the caller
gets a core of its own. Only replies that copy at most 128 KiB and wake a caller are raw. A RELEASE can free all pages of a file, and a notification can wait for a lock.

Three peers, one for each variant, took turns in 15 or 20 rounds of the 500 files. Each cell is the quartiles, in ms. Compare only within a series.

| Series | Variant | Four threads: time | The peer's CPU time | One thread: time | The peer's CPU time |
|---|---|---|---|---|---|
| 1 | Before | 91/117/125 | 81/107/125 | 82/87/115 | 51/60/81 |
| | **Raw** | 96/104/119 | 76/86/100 | 80/89/126 | 52/57/84 |
| | Raw, and no added reader for a backlog | 98/109/118 | 76/82/95 | 79/94/123 | 52/70/94 |
| 2 | Before | 84/102/108 | 76/91/103 | 129/143/152 | 88/103/106 |
| | **Raw** | 79/94/107 | 69/77/92 | 124/145/153 | 87/99/108 |
| | Raw, but not the wait in `ppoll` | 91/102/114 | 70/88/103 | 115/137/150 | 76/93/105 |
| 3 | **Raw** | 95/108/126 | 72/95/107 | 109/126/152 | 78/91/106 |
| | Raw, and no spinning | 101/116/124 | 80/96/109 | 116/131/142 | 70/89/104 |
| | Raw, with `GOMAXPROCS=4` | 99/112/124 | 100/113/115 | 118/130/143 | 84/93/101 |

On four threads the medians fall by 15-20% of the CPU time and 8-11% of the time. One thread gains nothing.

**Raw calls for large socket transfers** had [gained 5%](cpu-per-byte.md#each-change-by-itself) and were recorded as kept, but a revert had removed them. They are back, and were not measured again.

**One copy of a slice.** The cache cloned each slice for its memory tier, and encoded it again for its disk tier. The second copy was 14 of the 222 MB that a peer allocated for its start and one sparse task.
The time that this saves is below the noise.

## Huge pages for the heap: not kept

Page faults were 15-18% of a new peer's CPU time for a lone read. We gave the heap `MADV_HUGEPAGE`, for each new 4 MiB or for a region of 1 GiB that was reserved at the start.

| The peer's CPU seconds for a GiB | Without | With |
|---|---|---|
| A lone read after a restart, six alternating runs | 4.0, 4.1, 4.2, 4.2, 4.3, 4.5 | 3.4, 3.4, 3.5, 3.8, 4.8, 5.2 |
| The same with `MADV_POPULATE_WRITE` instead | | 4.3, 4.5, 4.5, 4.5, 4.6, 4.6 |
| A first crowd on 64 machines, one run each | 10.6 | 9.1 |

The last row proves nothing. The second run used the same machines, and the benchmark's own CPU time fell from 3.8 to 1.8 too. The copy into new buffers still took 27% of the profile, against 35%.
These virtual machines return free memory to their hosts, so the expensive fault is probably the host's, and a huge page is the likeliest to have been returned. The gain is at most 0.8 s for each start of a peer,
and partly used huge pages would add to the memory of an idle one.

## What stands in the way

| | Measurement | Option |
|---|---|---|
| New memory | The heap grows to 0.8 GB during the first crowd, and the page cache by the shot | [Since built](block-buffers.md): delivered blocks leave the memory tier early |
| Nine requests for each file | Receiving and answering them is 40% of the peer's time before any handler runs | Only a task view avoids them. Each missing name is new, so negative entries would not help, and FLUSH ends record locks |
| Merging slices | 18% of the bytes that were allocated, and 2% of the time | A list of slices for each block. Every reader of the cache expects one |
| Handlers | No part exceeds 3% | |
