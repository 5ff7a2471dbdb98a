# Wake-ups for each block

## Problem

Go's scheduler was 9.5% of a crowd reader's profile on 245 machines, and 15-18% of `perf`'s on one. A peer has [eight processors](tiles.md#spare-processors) on two cores, so one is always idle. Making a goroutine
runnable therefore wakes a second thread, which looks for work and sleeps again. A block had four such hand-offs: to the server's worker, to the caller, to the swarm's goroutine, and to the goroutine of the next transfer.
Its reader also woke for each packet, which is five times with packets of 60 KB.

## Each change

The settings are those of [the buffers](block-buffers.md#method). Each row adds to the one before, and the builds alternated.

| Change | Wide: CPU seconds | Long: context switches, thousands | Long: reads, thousands |
|---|---|---|---|
| None | 2.47, 2.50 | 40, 39 | 41, 41 |
| A neighbor's request for blocks in memory is answered on the connection's reader. The goroutine that has an event plans, and a transfer's goroutine runs the next transfer | 2.51, 2.31 | 39, 39 | 42, 41 |
| `SO_RCVLOWAT` within a large response, for at most 25 ms | 2.35, 2.29 | 34, 38 | 35, 36 |

Together that is about 6%, and neither step alone is above the noise. These readers sent 0.3-0.5 shots and 380 swarm messages, where real ones send 1.2 and 3,500. With an MTU of 1,500 the second should gain more, which was not measured.

- The low-water mark is set only when a read would wait. It is the frame's remaining plaintext less one record, which TLS may have buffered, so it never exceeds what will come.
- The first 16 KiB of a response are read as they arrive, because a hedge asks whether it has begun. Requests are not batched: their senders expect a report every 10 ms.
- The swarm no longer refuses messages when 256 wait. Its mutex makes the connection's reader wait instead.

## Wrong guess

That the hand-offs were most of the scheduler's time. Of a reader's 10,700 thread wake-ups after these changes, 6,000 come from the scheduler itself: a thread that finds a goroutine, mostly in `epoll_wait`, wakes another
to look for more. With `GOMAXPROCS=2` there were no fewer context switches.

## What stands in the way

| | CPU seconds in the long setting, of 4.0 | Option |
|---|---|---|
| AES-GCM, BLAKE3, the sockets with their interrupts, the FUSE replies | 1.7 | None: the roofline |
| Go's scheduler and monitor thread | 0.7 | An event loop of our own for bulk connections. `crypto/tls` needs a goroutine that can block |
| Framing and TLS's copies; the swarm and its requests | 0.5; 0.3 | [Not built](block-buffers.md#not-built); longer runs, which [delay rare blocks](swarm.md#slow-machines) |
| FUSE requests, mostly for the 1,000 small files | 0.5 | See [two cores](cpu-per-request.md) |
| The disk cache; page faults | 0.3; 0.2 | |

A tile's own fetch, from the cache's miss to its result, was 3.5% of a peer's time in a real peak, and serving all blocks 3.6%. So that path was left as it is.
