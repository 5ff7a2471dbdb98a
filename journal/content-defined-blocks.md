# Content-defined blocks

## Problem

Blocks have fixed boundaries, so an insertion makes the rest of a file new. Small edits of real files changed 57-100% of their blocks.
One answer is to send deltas on the wire. This entry is about the other: to cut the stored blocks by content. Commit `1192ab8` has it,
and the next commit removes it.

## What was built

| Part | Design |
|---|---|
| Format version 5 | A file keeps its index of 256 KiB ranges. A third tree, of the patch tree's node type, lists each range's extents in *chunks* |
| Boundaries | FastCDC of `go-cdc-chunkers` 1.1.0, without normalization. A chunk has 3/4 to 4 times the mean, which `PUMALO_MEAN_CHUNK_SIZE` sets |
| Writes | Consecutive, wholly written ranges are cut as one stream. Any other write is a patch or a fixed block, as before |
| Uploads | With `PUMALO_CONFIRM_FIRST`, a peer asks a block's holders before it sends the block. After 16 new blocks in a row it asks about every 16th |

The mount and `pumalo import` write it. A seeded test compares it with a byte slice through writes, truncations, holes, copies and failed puts.
It has no format level for a rolling upgrade, and `pumalo prefetch` still assumes fixed sizes. Collection, purge and `fsck` were not run on it.

## Method

`tools/compare-block-formats`, in that commit, starts a new cluster in memory for each run: 8 peers, of which one writes and three read.
Every byte is checked. The variants alternate, and "fixed" is commit `389169e`. The 32-core machine had a load average of 85-225 from other
work, and the archive ran during the slower runs. **Bytes and counts are reliable. Wall times are not, and CPU times vary by 2-3x.**
Lists give three runs in order. A reader stores 3/8 of all blocks itself, so it fetches 5/8 of a new file.

## What an edit costs

The share of the new version that is in new blocks, tree nodes included. That is what is stored, and what a reader of the old version lacks
(`go test ./internal/version -bench EditedAssets -asset-directory DIRECTORY`; it is deterministic).

| File | Edit | Fixed | Mean 256 KiB | 64 KiB | 16 KiB |
|---|---|---|---|---|---|
| .blend, 173 MB | Add an object | 100% | 53% | 13% | 4.4% |
| Compressed .blend, 74 MB | Topology | 100% | 97% | 74% | 58% |
| .usda, 214 MB | Move; add; topology | 67% | 0.1; 0.7; 1.3% | 0.1; 0.5; 1.1% | 0.2; 0.7; 1.2% |
| .usdc, 53 MB | Add an object | 100% | 1.8% | 1.2% | 0.9% |
| Animated .usdc, 182 MB | Topology | 100% | 15% | 7.0% | 5.6% |
| .exr, 62 MB | Repaint | 57% | 24% | 23% | 23% |
| .tx, 49 MB | Repaint | 67% | 26% | 15% | 8.7% |

Both .blend files, the .exr and the .tx were also copied through a mount, once, at 64 KiB. Stored and fetched bytes agreed with the table, and with
confirmation 13%, 76%, 25% and 15% were uploaded. The first version of the .blend repeats itself, and took 75 MiB instead of 163.

| On the cluster | Fixed | 256 KiB | 64 KiB |
|---|---|---|---|
| **One byte inserted at the start of 200 MiB**, with confirmation | | | |
| Fetched by three readers, MiB | 372, 371, 385 | 0.8, 0.9, 0.6 | 0.4, 0.5, 0.5 |
| Uploaded, and stored for each copy, MiB | 200 | 0.3 | 0.2-0.3 |
| Import, s | 5.0, 5.1, 5.6 | 6.2, 6.1, 4.0 | 10.5, 12.2, 9.4 |
| **5% of 16 files of 1-128 MiB** (512 MiB), inserted, deleted or overwritten in ten ranges each | | | |
| Fetched by three readers, MiB | 717, 729, 728 | 152, 151, 144 | 72, 73, 70 |
| Stored for each copy, MiB | 387 | 77-78 | 38-39 |
| Uploaded, MiB; with confirmation | 513 | 513 | 513; 42, 40, 38 |
| Calls of the import; with confirmation | 4,700-6,200 | 4,200-4,500 | 8,600-10,900; 46,000-48,000 |
| Load: fetch requests | 2,923, 2,974, 2,960 | 618, 594, 582 | 518, 584, 558 |
| Load: CPU of all peers, s | 12.7, 14.0, 12.4 | 6.0, 5.6, 5.2 | 4.9, 9.5, 5.2 |
| Load, s | 5.0, 5.0, 1.8 | 3.4, 1.4, 1.2 | 3.5, 4.3, 1.4 |

## What everything else costs

| | Fixed | 256 KiB | 64 KiB |
|---|---|---|---|
| **New shot**, `bench shot-load --shot-size 512MiB` | | | |
| Fetch requests | 5,251, 5,528, 5,534 | 5,316, 5,412, 5,490 | 6,643, 7,067, 7,114 |
| CPU of the busiest reader, s/GiB | 11.1, 9.2, 13.0 | 8.2, 13.0, 15.7 | 8.6, 11.3, 17.4 |
| Median load, s | 10.0, 5.9, 10.7 | 4.4, 11.6, 14.0 | 5.6, 6.2, 13.5 |
| **First load of the 16 files**: fetch requests | 3,832, 3,896, 3,901 | 4,017, 3,990, 3,808 | 5,437, 5,302, 5,310 |
| CPU of all peers, s | 16.3, 19.1, 16.9 | 19.0, 16.6, 16.7 | 22.2, 27.9, 17.9 |
| **Write of 2 GiB**: calls, thousands | 24, 19, 26 | 18, 23, 19 | 42, 42, 44 |
| CPU of the writer, s | 28, 23, 52 | 27, 43, 21 | 41, 54, 45 |
| Time, s | 43, 10, 61 | 13, 51, 32 | 23, 33, 47 |
| **`bench texture-reads`**: fetched for 23 MiB of reads, MiB | 19.2, 20.1, 19.9 | 117, 118, 120 | 25.7, 24.5, 25.4 |
| Fetch requests | 868, 862, 884 | 785, 784, 848 | 1,353, 1,184, 1,254 |
| Median read, ms | 2.0, 1.4, 1.0 | 2.3, 1.5, 2.2 | 2.9, 2.1, 1.4 |
| **Random 4 KiB writes** in 128 MiB: uploaded for 500 with `fsync`; for 10,000 without, MiB | 2.9; 33.7 | 2.9; 33.7 | 2.9; 33.7 |
| Time of the 500, s | 5.4, 6.7, 13.1 | 3.9, 9.1, 11.9 | 4.8, 8.7, 14.4 |
| **`copy_file_range`** of 128 MiB: uploaded if aligned, MiB | 0.02 | 0.04 | 0.10 |
| Stored for each copy if unaligned, MiB | 128 | 0.2-1.7 | 0-0.6 |
| **Archive** of 256 MiB, any 4 of 8: blocks; MiB (one run) | 1,030; 513.0 | 1,041; 513.2 | 4,097; 516.3 |

A block above 256 KiB has no slices, so at a mean of 256 KiB many sparse reads fetch a whole chunk. At 64 KiB a read more often spans two
chunks, its leaves are no longer aligned with the pages, and a slice of a block whose size is not a power of two includes the last leaf.

Calculated for 40 TB of distinct data on 600 peers, from the [capacity model](../docs/performance.md#capacity-model). Sharing between versions would lower the 40 TB.

| On each peer | Fixed, or 256 KiB | 64 KiB | 16 KiB |
|---|---|---|---|
| Copies, besides 1.6 million of history | 0.9 million | 3.2 million | 12.3 million |
| Block index, at 110 bytes each | 260 MiB | 500 MiB | 1,460 MiB |
| Fragments, any 33 of 60 | 17 million | 63 million | 246 million |
| Their 112 bytes of header, checksum and entry, over the shard | 1.4% | 5.6% | 23%, and most chunks would get the 5x code of small blocks |

## What was tried

| Step | Result |
|---|---|
| A minimum of half the mean; of 3/4; the JC algorithm | At 64 KiB the .blend changed by 16%, 13% and 15%, and the .tx by 12%, 15% and 12%; JC's real mean was 53 KiB. The best of three scans ran at 0.5, 1.3 and 1.1 GB/s, so 3/4 was kept |
| Starting a new stream at each write that is not the next | `import` pipelines its writes, which arrive in any order. The inserted byte stored 10 MiB at 64 KiB, and 31 at 256 KiB; the 5% edit 60 and 161 MiB |
| Keeping early writes until the stream reaches them | 0.2 and 0.3 MiB; 38 and 77 MiB. The shot, texture, random write, copy and archive rows were measured before this change; they write through a mount |
| Fetching whole chunks at the ends of a long read, instead of two slices | 5,762 requests became 5,067 (one run each) |
| Confirming each block before it is sent | A thirteenth of the upload, for five times the calls. It would need batches, and its timing tells a user that somebody has stored the same bytes |

## Wrong guesses

- Random writes and `copy_file_range` were expected to suffer. With the fixed index kept above the chunks they cost the same, and an unaligned copy shares its storage.
- A quarter of the block size was expected to take four times the requests. Batching made it 1.3-1.4 times for a load, and about twice for a write.
- The upload was expected to shrink by itself. A peer sends every block of a save, so it needed a mechanism of its own.
- Boundaries were expected to depend on content alone. They also depend on the order of the writes, and on each flush. Programs that seek while
  they save were not measured, because the real files were copied.

## Decision

No mean meets every requirement. At 256 KiB the .blend and the .tx exceed a quarter of their size, and sparse reads fetch six times the bytes.
At 64 KiB every edit but the compressed one is within a quarter. But sparse reads fetch 27% more in 45% more requests, a large write takes about twice
the calls, the index doubles and the fragments nearly quadruple, for all data, edited or not. Deltas on the wire leave the stored blocks as they are.

What this gives up is storage: an edited version took a tenth of the space, and deltas on the wire save none. If history ever fills the disks,
start from this commit at 64 KiB, and only for the types of file that are read whole.
