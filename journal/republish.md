# A republished shot

## Problem

Blocks have fixed boundaries, so one inserted byte made a reader of the old version fetch the rest of the file again. After edits to 5% of each
large file, a reader received 0.83 to 0.88 of the shot, as for a new one.

## Roofline

The edits add 3% of new bytes, which take 0.3 s at 1 Gbit/s. But each rebuilt block must be read from the disk cache, hashed, assembled, hashed again,
written and handed to the kernel. Reading a prefetched shot from the disk cache alone takes 1.2 to 1.8 s, against the link's 8.6 s for the whole shot.

## Two designs

[Content-defined blocks](content-defined-blocks.md) are in 1192ab8, and deltas on the wire in c225c18. Percent of the new file that a reader of the old one fetches,
counted in memory on the files of `tools/make-asset-edits`:

| | Fixed blocks | Content-defined, 256 KiB | 64 KiB | Deltas |
|---|---|---|---|---|
| .blend, an object added | 100 | 53 | 13 | 2.7 |
| .tx, repainted | 67 | 26 | 15 | 7.0 |
| .exr, repainted | 57 | 24 | 23 | 23.5 |
| Animated .usdc, one topology | 100 | 15 | 7 | 5.6 |
| Index of a peer at 40 TB, MiB, calculated | 260 | 260 | 500 | 270 |
| Sparse reads, MiB fetched | 20 | 118 | 25 | As fixed blocks |

Deltas stay. They fetch the least, and change no stored format, so collection, purge, quotas, the archive and sparse reads are as before.
They save no storage and no upload, where 64 KiB blocks stored 38 instead of 387 MiB for a set of edits.

## Each choice by itself

Percent fetched, from c225c18's settings.

| Change | .blend | .exr | Animated .usdc | Shifted by one byte | Kept |
|---|---|---|---|---|---|
| None | 2.6 | 22.6 | 5.6 | 0.32 | |
| No guess for a chunk that crosses the end of a base | 3.5 | 22.9 | 7.0 | 1.09 | No |
| No search of all chunks of a base (aaa8cf3) | 2.7 | 23.5 | 5.6 | 0.32 | Yes |
| 4 samples for each block instead of 8 | 3.3 | 23.0 | 7.0 | 0.32 | No |
| 15 samples | 2.1 | 22.3 | 5.3 | 0.32 | No |
| Chunks of half the size | 2.4 | 19.9 | 6.1 | 0.63 | No |
| Of twice the size | 3.5 | 23.6 | 5.8 | 0.16 | No |

Median seconds of five readers at 1 Gbit/s, on one machine and one disk, three alternating runs:

| Change | Before | After | Kept |
|---|---|---|---|
| Deltas and the swarm, against 1b1435e | 9.9, 9.2, 9.9 | 4.1, 3.7, 3.2 | Yes |
| A holder counts chunk lists apart from blocks, and declines few (78eab8f) | 5.8, 4.3, 4.5 | 4.2, 4.2, 4.1 | Yes |
| 16 MiB in flight | 4.2, 4.2, 4.1 | 7.0, 3.9, 3.8 | No |
| All disks in memory | 4.5, 3.6, 3.6 | 4.1, 3.1, 2.9 | |

The target, a third of the link's time, is missed there. A peer spends 8 CPU-seconds on the GiB, as on a new one: a third to rebuild, a fifth in FUSE,
and the rest on requests, allocation and wake-ups.

## Compression

Zstandard's fastest level gives 3.3:1 on a .usda file, and S2 1.8:1. Its slow encoder hardly matters, because readers pass on the bytes that they received.
It must be told to code literals, or it leaves numbers without repetitions as they are.

The first rule took a link for fast after one answer at 250 MiB/s. Single answers did that on 1 Gbit/s, and the slowest reader of a compressible shot took 8.4 s in
all three runs. With the rate over a quarter of a second (c4847fe) it took 4.4 to 5.0 s.
