# The ring's pointer table and history

## Problem

A member holds 20 million current pointers in under 8 GiB, and an hour of peak traffic adds 108 million rows of history.
Pruning and downloads must not stall commits.

## The first layout

[Generations](ring-generations.md) replaced this layout, and some of the Pebble options below.

One Pebble row for each swap, keyed by identity and inverted commit index. The first row of an identity is its current
pointer, so a swap is one write and a past read is one seek. A table keyed by commit index would compact less, but a past read
of a busy directory would walk a chain; it was not built. Rows are written every 200 ms as one sorted batch.

## Pointer table

The first table was Go maps without pointers, on the guess that the collector's scanning was the only cost. It missed two
others. The collector lets the heap grow to twice its live size. And Linux frees a killed process's memory before it closes
its sockets, whose closing is what starts an early election.

`pumalo bench ring --identities 20000000 --rate 150000 --callers 8192`, on one otherwise idle 32-core VM, one run each:

| Table | Duration | Peak resident memory | Pause after the leader is killed |
|---|---|---|---|
| 256 maps (commit `4c92ee1`) | 30 s | 6,303 MiB | 432 and 543 ms |
| Linear probing in huge pages outside the heap | 10 min | 3,707 MiB | 134 and 170 ms |

## Pebble options

`go test ./internal/ring/state -bench History -benchtime 30000000x`, one run each. The machine was overloaded by other
work, so only the byte counts are reliable. Each row adds to the one before.

| Change | Bytes written per swap | CPU seconds | Past read, µs |
|---|---|---|---|
| Compact after 2 flushes | 277 | 274 | 231 |
| Compact after 10 flushes | 174 | 212 | 721 |
| Blocks of 16 KiB (chosen) | 146 | 193 | 448 |
| Level multiplier 4 | 200 | 198 | 330 |

## Ten minutes at 150,000 commits/s

With 20 million identities and a retention of 4 minutes, five members on one VM and one disk held 149,936 commits/s with no
wrong answer. The median was 8.9 ms, but the p99 was 3.5 s and the maximum 6.3 s, against a target of 50 ms. A member's
directory ended at 4.8 GiB. An emptied member then caught up in 36 s under the same load, with a p99 of 442 ms.

The run did not record where the stalls were. There are two candidates. Each member wrote 914 bytes per commit, which is
690 MB/s on the shared disk, in bursts that all five make at the same moment. And each sweep deleted about 9 million rows as
fast as it could, which can stop Pebble's writes.

These changes aimed at both, and together were [not enough](ring-generations.md). None was measured by itself:

- A sweep is spread over its interval.
- Two compactions run at a time rather than three, and Pebble stops writes at 256 sublevels rather than 64.
- Applying waits for the database after 2 million unwritten rows rather than half a million.
- Only log writes of up to 2 KiB are padded with zeros, rather than 16 KiB.
