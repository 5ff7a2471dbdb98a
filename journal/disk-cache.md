# The disk cache of a render node

A feature film's shot is 35 GB, and each frame reads it again. At 62e90e5 the disk tier failed that in four ways. All runs below are from one
32-core machine with a load average of 100 to 200, so they give counts and no times.

## It dropped most of a fast read

The writer waited 250 ms for each batch, and its queue held 64 MiB: at most 256 MiB/s. Of a read at 1.8 GB/s it dropped 83%, which other peers
then could not get from this one either.

The writer now starts at 4 MiB and uses `O_DIRECT` ([cpu-per-byte.md](cpu-per-byte.md)), or the page cache once the queue passes 16 MiB ([since raised](lone-reader.md)). The queue may hold
half of the memory tier's size, because it shares its blocks with that tier. A read of 768 MiB at 437 MiB/s skipped nothing, and after a restart
fetched nothing. The machine could not read faster, so the new limit, and the gain of the larger queue by itself, are unknown.

## A cycle larger than the tier kept nothing

Eviction in the order of insertion, like LRU, removes exactly what the next frame needs first. For a cycle over 1.5 times the tier the
least that any policy fetches again is 33%.

| Option | Verdict |
|---|---|
| Admit nothing to a full tier, or a random share | Not built. A new shot would need many frames to displace an old one, and the swarm needs each fetched block on disk for a while |
| TinyLFU or S3-FIFO | Not built. They admit on the second use, so a shot that fits is fetched twice |
| Evict random segments | Not built. It misses 58% of such a cycle, by the fixed point h = exp(-1.5 (1 - h)) |
| The rule of LIRS, on whole segments | Chosen. New blocks are always admitted. One that returns after its eviction displaces only segments that have been idle since before its previous use. Otherwise it goes to two probation segments, so it is still written |

Share of a cycle over 1.5 times the tier that frames 2 to 7 fetch again, in `TestCycleLargerThanTheDiskTierIsPartlyKept`:

| Admission rule | In order | Shuffled in windows of 64 blocks | In any order |
|---|---|---|---|
| The block was last used after the oldest segment | 37-39% | 38-40% | 38%, then 46% |
| By a margin of half of the segments | 37-39% | 38-40% | 38, 41, 44, 47% |
| And more while the oldest segment is being read (chosen) | 37-39% | 37-39% | 38% |

The wrong guess was that a constant margin would do. In a random order every segment is partly read at any time. Evicting one then copies the
blocks that this frame has already read, and drops those that it still needs.

On a real cluster, with 384 MiB in 96 files, `disk_cache = "256MiB"` and `memory_cache = "32MiB"`, MB received in three frames:

| | Frame 1 | Frame 2 | Frame 3 |
|---|---|---|---|
| 62e90e5 | 410 | 405 | 403 |
| Batches of 4 MiB, three runs | 408, 407, 407 | 206, 179, 192 | 159, 145, 160 |
| Batches of at most a quarter of a segment (chosen), three runs | 403, 403, 405 | 157, 162, 158 | 158, 158, 158 |

A batch of half a segment made segments overshoot their size, and so the probation segments displaced more.

The old copy of each hit in the oldest quarter is gone: it would have rewritten the whole tier in every frame. A segment of which half is read is
renewed in place, and only the hits of other segments are copied.

**The cost.** A shot that was evicted, and returns while the tier remembers it (three times its size in evictions), cannot be told from a cycle.
It is fetched for two frames, and not one. `pumalo warm` is exempt. The history takes about 30 bytes for each of at most a million blocks,
and a restart loses it, so one frame then fetches everything.

## Its size ignored the disk

The default was 10 GiB, and it gave space back only when it next wrote. The default is now half of the usable space, and never less than before.
The other half is for the store and the user. While the tier is not empty it checks the free space every 2 s, with one `statfs` and one `stat`.

## It did not survive the removal of its directory

It went on writing to the removed file, could create no other, and still listed the removed blocks, while `warm` reported success. Each batch now
checks its file, each segment creates the directory, and `Cache.Warm` returns the failure of its own writes. After a removal, `warm` and a read of
256 MiB fetched nothing again.
