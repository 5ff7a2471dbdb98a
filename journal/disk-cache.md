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

## A feature shot on 64 threads

`pumalo bench feature-shot --shot-size 3500MB --frames 3 --evict-directories ...` is a tenth of the real shot, in 6,500 files. The reader stores nothing, and four other
peers on the same machine serve it over loopback. The load average was 25 to 130, and the disk writes 2.1-2.4 GB/s with `O_DIRECT`. The pages of the shot and
of the cache are dropped before each frame.

The worst gap was that the next frame did not come from the cache. The first arrived at about 2 GB/s, and the one writer, which copies a batch and then waits for
it, took less than half of that. A backlog is now written as up to eight batches at once. They go to separate segments, because ext4 serializes writes that extend one file.

| With a cache that holds the shot | Share fetched in frame 2 | In frame 3 | Frame 1, s |
|---|---|---|---|
| One batch at a time, four runs | 0.39, 0.30, 0.37, 0.36 | 0.15, 0.13, 0.19, 0.21 | 1.7, 2.1, 1.6, 1.6 |
| Eight, three runs | 0, 0, 0 | 0, 0, 0 | 3.2, 2.0, 1.8 |

The first frame now also pays for writing the 60% that it used to skip.

### Reading it back

| Next frame through `pumalo run`, with `memory_cache = "256MiB"`, three alternating runs | Median, s | The peer's CPU seconds |
|---|---|---|
| ext4 itself | 1.06, 1.01, 1.14 | |
| Reads through the page cache (kept) | 1.65, 1.79, 1.68 | 12.5, 11.7, 12.2 |
| With `POSIX_FADV_RANDOM` | 1.57, 2.03, 2.92 | 13.2, 13.5, 11.2 |
| With `O_DIRECT` for blocks of 128 KiB or more | 3.75, 3.52, 4.28 | 15.8, 15.1, 15.6 |

The wrong guess was that `O_DIRECT` would win, because `pread` was 30% of the peer's CPU time. The kernel's readahead in a segment fetches the next blocks of the same
files, which were written together, in requests of several MiB. The rest was the collector (20%), the reply's copy (14%) and BLAKE3 (9%). These runs precede the reuse of block buffers.

With that reuse, a shot of 2 GB, `memory_cache = "384MiB"` and a load average of 140 to 200, in three alternating runs:

| | Frame 1, s | Median of frames 2 to 4, s | The peer's CPU seconds in frame 4 | Share fetched in frame 2 |
|---|---|---|---|---|
| ext4 | | 0.79, 0.65, 0.77 | | |
| The mount | 1.4, 2.0, 1.7 | 1.18, 1.30, 1.30 | 5.2, 5.4, 5.3 | 0.05, 0.01, 0.01 |
| `pumalo run` | 2.5, 2.3, 1.5 | 1.51, 1.44, 1.09 | 3.8, 4.6, 4.5 | 0.06, 0.34, 0.02 |

**That is 1.4 to 2.2 times ext4's time, and the aim was 1.5.** At a load average of 25, one run took 1.3 times. The peer spends about 2 CPU seconds on each GB, for a
second copy and a hash, which ext4 does not need and a busy machine cannot hide. A queue of 128 MiB also still overflows when the writer waits for a core.

### A cache of two thirds

With the default `memory_cache`, frames 2 to 4 fetched 36-38% of the shot. With 192 MiB the queue holds 64 MiB, and still overflows. A block that it had refused counted as new
in the next frame, and so displaced a kept one. These runs have the cache on `tmpfs`:

| `memory_cache = "192MiB"` | Frame 2 | Frame 3 |
|---|---|---|
| Before | 0.47, 0.50, 0.47 | 0.52, 0.46, 0.47 |
| Skipped blocks count as evicted | 0.48, 0.51 | 0.41, 0.44 |
| And probation batches are joined and use the page cache, while evicted files are removed beside the next write (not measured apart) | 0.43, 0.44, 0.41, 0.43, 0.52 | 0.39, 0.39, 0.40, 0.39, 0.39 |

## The next frame on a fast disk

A real reader with eight cores took [2.6-4.9 times ext4's time](time-at-full-size.md#one-render-node-on-a-real-link), and half of its peer's CPU time was `pread`. All runs here confine the peer and the task to eight cores.

### Blocks were evicted before their use

`O_DIRECT` was tried again, because a program that only reads the segments in random blocks of 256 KiB got 2.5-3.6 GB/s with it, for 0.2-0.4 CPU seconds, against 1.5-1.7 GB/s and 1.0-1.9 s through the page cache.
The peer then read 1.5-1.65 times the shot from the disk. The page cache had hidden that: each of 64 streams brings 8 MiB ahead into memory, the memory tier evicts those blocks before their use, and they are copied and hashed twice.

| Option | Verdict |
|---|---|
| Read only 2 MiB ahead from the disk | The shot is read once. But a lone stream needs the 8 MiB |
| Evict delivered blocks first | Not built. The windows alone can exceed the tier |
| 2 MiB for 4 s after the unread blocks have reached a quarter of the tier | On main for minutes. A lone read of 1 GiB just after a frame took 1.19-1.38 s instead of 0.59-0.67 |
| **2 MiB while the unread blocks of all windows, refused ones included, exceed half of the tier** | Chosen. It ends with the streams |

| 1.6 GB, `memory_cache = "384MiB"`, load average 90, three alternating runs | Before | After |
|---|---|---|
| Blocks read from the disk cache in four frames | 37,297, 36,732, 37,744 | 31,051, 30,932, 31,165 |
| The peer's CPU seconds for a frame | 3.17, 3.03, 3.22 | 2.56, 2.91, 2.84 |
| Next frame through `pumalo run`, s; ext4 took 0.75-1.14 that hour | 1.29, 1.35, 1.25 | 1.07, 1.24, 1.11 |
| A lone read of 300 MiB just afterwards, s | 0.37, 0.28, 0.28 | 0.27, 0.30, 0.28 |

| The same on a quiet machine, with 2.5 GB; ext4 takes 0.62 s | Before | After |
|---|---|---|
| `pumalo run`, s | 1.35, 1.29, 1.26 | 1.39, 1.30, 1.38 |
| Its peer's CPU seconds | 6.9, 6.6, 6.1 | 6.1, 5.9, 6.2 |
| The mount, s | 1.54, 1.60, 1.57 | 1.50, 1.50, 1.50 |
| Its peer's CPU seconds | 9.3, 8.1, 8.0 | 7.4, 7.2, 7.4 |
| A lone read of 1 GiB just afterwards, s | 0.64, 0.62, 0.64 | 0.66, 0.68, 0.60 |

So it saves 7-14% of the peer's CPU time, and **no time that these runs show**: the mount is 5% faster, and the task 5% slower.

### What stands in the way

A quiet machine, a shot of 2.5 GB and the default `memory_cache`, in three alternating runs. The second and third rows have the third option above.

| Median of frames 2 to 4, s | `pumalo run` | Its peer's CPU seconds | The mount | Its peer's |
|---|---|---|---|---|
| Before | 1.20, 1.25, 1.18 | 5.5, 5.8, 5.8 | 1.42, 1.48, 1.43 | 8.0, 7.2, 7.1 |
| Bounded windows | 1.16, 1.27, 1.25 | 5.5, 5.8, 5.9 | 1.37, 1.45, 1.48 | 6.4, 6.8, 6.8 |
| And `O_DIRECT` for large blocks that the page cache lacks (the commit "Try direct reads of the disk cache's large blocks") | 1.72, 1.74, 1.72 | 6.2, 5.7, 6.2 | 1.80, 1.85, 1.72 | 7.0, 7.4, 6.9 |
| ext4 | 0.60, 0.63, 0.59 | | | |

**That is 2.0 and 2.4 times ext4's time, and the aim was 1.5.** With this much memory the bound gains no time. The wrong guess, for the second time, was that direct reads would save CPU time.

The cores are the limit. The peer's 5.7 CPU seconds and the task's own 2.7, at the 1.15 s for a GiB that it takes on ext4, fill eight cores for 1.05 s. At 1.5 times ext4's time the peer could take 4.5 s, with no core ever idle.
On the busy machine its time was 33% `pread`, 18% the reply's copy into the kernel's pages, and 15% the hash. ext4 has none of the three, since the disk writes into the pages that the task reads.

| Option | Verdict |
|---|---|
| `RWF_DONTCACHE` | Slower than plain reads in the small program: 1.4-1.5 GB/s |
| Hashing and replying from a mapping of the segment | Not built. It saves one copy, 12% of that profile. But a disk error becomes a `SIGBUS`, an encrypted cache cannot use it, and the memory tier would hold mappings |
| Passthrough to a cached file | Not built. It needs whole files on the disk, and no read would be checked against its hash |
