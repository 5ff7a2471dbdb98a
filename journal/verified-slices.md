# Verified slices

## Problem

A renderer reads about 1% of a texture, in tiles of 8 to 32 KiB. Each such read fetched one or two whole blocks of 256 KiB, because
only a whole block could be checked against its hash. `pumalo bench texture-reads` measured 12.5 times the bytes that were read.

Smaller blocks cost a quarter of the write rate ([prefetch.md](prefetch.md)). But BLAKE3 is a tree hash, so part of a block can be
verified against the hash that the file already has.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| Unit | 4 KiB, as a 64-bit set for each block. The kernel reads whole pages, so the unit adds nothing to what it asks for | With 16 KiB, an unaligned read of 20 KiB fetches 36 KiB on average, or 1.8 times. This was calculated, not built |
| Proof | The chaining values of the largest absent subtrees: 128 bytes for an aligned 16 KiB | The library's package `bao` takes one range at a time. It cannot merge two slices, or cut one without the whole outboard, and a relay needs both. So the tree walk is ours, on the library's compression functions |
| Block size | The reader states it. A slice includes the last leaf unless the size is a power of two | Trusting the holder. An escaped data block is 5 bytes longer than its file says, and its tree usually has the same shape, so a slice of it would verify with all bytes shifted. The last leaf costs at most 4 KiB, in a file's last block |
| Holder | It keeps 16 chaining values for each of 16,384 recent blocks, and reads and hashes only the 16 KiB groups that a slice touches. It computes the root as it cuts, so it notices corruption, and then quarantines the block | Storing those values would also spare the first slice of a block, but changes the store's format |
| Memory cache | One entry for each block, which grows by merging until it is whole | |
| Disk cache | Each slice is appended once, under a numbered name | Appending the merged slice again would write about 7 times the bytes of a block that is read in steps of 20 KiB |
| Hot data | A holder counts each distinct slice by itself, and declines it after sending 256 KiB of it | Counting by block makes a block hot after six different tiles, and names a relay that lacks the seventh |
| Sequential readers | Whole blocks after 96 KiB without a gap, and at once for a file of one block | |
| Prefetches | The first goes out at once, and later ones in a batch each millisecond. A read takes over a queued prefetch that it needs | |

`go test ./internal/blockslice -bench .`, for an unaligned 16 KiB, in one run on a busy machine:

| | Microseconds |
|---|---|
| Hash the block for its outboard, once | 56 |
| Cut without an outboard; with one | 67; 21 |
| Verify at the reader | 9 |

## Measurements on one machine

An idle 32-core virtual machine, 16 peers and 8 mounts. The commits ec48f63 and a3d3774 differ only by slices, and alternated with MooseFS
(three copies, synced). Times are p50/p99 in ms. No answer was wrong.

    pumalo bench texture-reads --mounts ... --metrics ... [--mmap]
    pumalo bench large-file --mounts ...
    pumalo bench shot-load --mounts ... --metrics ... --rate 10 --duration 8s --shots 8 --large-shot-files 0

| | Whole blocks | Slices | MooseFS |
|---|---|---|---|
| `pread` | 1.46/3.85, 1.45/3.54, 1.57/3.72 | 0.68/2.18, 0.73/2.52, 0.90/2.51 | 0.57/1.15, 0.56/1.09, 0.64/1.77 |
| Its bytes, fetched over read | 12.5 | 1.36 | |
| `mmap` | 1.55/3.60, 1.65/3.79, 1.77/4.25 | 1.30/2.93, 1.39/3.04, 1.50/4.31 | 0.93/2.00, 1.58/6.36, 0.96/1.90 |
| Its bytes | 16.5 | 7.0 | |
| Cold read of 2 GiB, ms | 1205, 1533, 1397 | 1266, 1251, 1334 | |
| Shot load | 222/349, 229/367, 224/554 | 209/290, 262/415, 211/350 | |
| Its MB from other peers | 516, 544, 545 | 374, 370, 357 | |

Of the factor 1.36, pages account for 1.2. The kernel reads 128 KiB around each fault in a mapping, and a FUSE reply may be short only at the
end of the file, so `mmap` stays at 7 times. A smaller `max_readahead` would cut that, but applies to sequential readers too.

The wrong guess was that the bytes were most of the time. With a ninth of them, the median only halved, and the aim of half of MooseFS's
p99 is missed by a factor of four. Of a read's 0.75 ms, the fetch call takes 0.55, and the holder's hashing is under 0.1 of that. The rest
was not traced. A fetch wakes four threads in sequence, each of which costs 30 to 80 us here ([fuse-round-trip.md](fuse-round-trip.md)).

## Measurements on separate machines

32 four-core peers with a round trip of at least 2 ms, and one ring member. The release afa10f0, ee21e00 and MooseFS ran side by side and took
turns, with `--files 8 --size 32MiB --reads 200`. The first run of each also opened connections.

| | afa10f0 | Slices | MooseFS |
|---|---|---|---|
| `pread` | 8.8/32.9, 9.0/30.6, 9.1/27.1 | 3.8/13.1, 3.5/10.0, 3.9/11.4 | 3.2/12.1, 3.2/11.6, 3.1/10.3 |
| Its bytes | 11.7, 12.2, 12.3 | 1.32, 1.38, 1.45 | |
| `mmap`, one run | 10.5/28.9 | 6.7/17.4 | 5.3/17.9 |
| Its bytes | 15.6 | 7.3 | |

The median is one round trip, as MooseFS's is. The runs had different seeds; why the bytes rose from one to the next was not isolated.

## Upstreams and sparse readers

Readers of one texture share its header and its popular tiles, so holders name them as each other's upstreams, which then lack the
next tile. A sparse read therefore asks only an upstream that has already sent something. That rule was not timed by itself. It left 21 to 52 misses in a run of
2,400 reads, each of which is a second round trip.

The guess was that each reader missed once at each of up to four upstreams. So 68fc0bd let one miss make sparse reads skip them all, and the runs
on separate machines included it. It gained nothing by itself, and was reverted. Which requests miss was not traced.

| One machine, alternating | Without | With |
|---|---|---|
| Misses | 13, 16, 17 | 19, 27, 33 |
| `pread` | 0.75/2.09, 0.74/2.24, 0.76/2.17 | 0.82/2.35, 0.76/2.35, 0.78/2.19 |
