# Block store: one log, group commit, an index in memory

## Problem

A small save waits for one synced write on each of three holders, so the store's sync latency is on the critical path of
every save. Earlier measurements on the test VM gave 155 us for a 4 KiB write and `fdatasync` into space that was
written in advance, 330-530 us into new space, and 1.2-2.7 ms for a new file with a rename. Waking another core costs
about 35 us. A thousand idle peers must fit on one machine.

## Options

Only the last one was built. The others were rejected on the earlier measurements.

| Option | Evidence | Verdict |
|---|---|---|
| One file per block | 1.2-2.7 ms per block, and no shared sync | 8-17 times the floor |
| Segments with a Pebble index | An idle Pebble instance takes 0.4% of a core and up to 27 MiB | Most of an idle peer's budget |
| A committer goroutine | Two cross-core wake-ups per write | About 45% on top of the floor |
| Segments, index in memory, the first waiting writer syncs for all | Below | Chosen |

Zeros are written ahead of small records, so that most syncs need no file system journal commit. The padding grows
with the run of small writes, so bulk data is not written twice. Its gain was not measured separately in the store.

## Measurements

`go test ./internal/blockstore -run - -bench 'Put|SyncLimit|Open'` on a 32-core AMD EPYC VM that other builds were using
(load average 10-12). Three alternating runs.

| Load | Store | Limit, in the same runs |
|---|---|---|
| 4 KiB, 1 writer | 198, 144, 304 us | 154, 155, 179 us: bare write and sync in prewritten space |
| 4 KiB, 64 writers | 53,600, 55,500, 48,000 blocks/s | 6,500/s without group commit |
| 256 KiB, 1 writer, 2 GiB | 282, 430, 431 MB/s | One sync per block |
| 256 KiB, 32 writers, 2 GiB | 1,441, 1,854, 1,923 MB/s | `dd oflag=direct`: 2,200, 1,200, 1,700 MB/s |
| Restart with 2 million blocks (one run) | 0.49 s, 64 bytes of heap per block | |

One writer is at the floor within the noise of the shared disk. Buffered `dd` with one final sync reached only
270-349 MB/s, and a profile of a replicated write had 28 of 106 CPU seconds in `pwrite`. Both suggested that bulk writes
should bypass the page cache.

## Bypassing the page cache: rejected

Commit 94654be has two prototypes: `O_DIRECT` for large appends, from an aligned copy, and `FADV_DONTNEED` after each
sync. `go test ./internal/replication -run - -bench 'SequentialWrite|ColdRead' -benchtime 3000x`: 16 peers over TLS,
256 KiB blocks, alternating runs, load average 50-70. The time limit cut off the third `O_DIRECT` run.

| Variant | Write, MB/s | Write CPU per block, ms | One cold read, ms | Sequential read, MB/s |
|---|---|---|---|---|
| Buffered | 201, 741, 788 | 3.5, 3.9, 3.5 | 0.89, 0.94, 0.90 | 1,393, 3,045, 2,485 |
| `FADV_DONTNEED` | 467, 672, 423 | 3.7, 3.8, 3.9 | 1.60, 1.52, 1.67 | 894, 981, 680 |
| `O_DIRECT` | 310, 356 | 3.5, 3.7 | 1.65, 1.46 | 1,211, 1,443 |

Neither saves CPU, and both make the first read of a just-published block about 70% slower, which is the main job.
Buffered writes vary the most. The slow first run may be the VM's first touch of free memory; that was not verified.
The direct prototype wrote synchronously under the append lock, so an asynchronous one could write faster than this.

## The read cache

The memory tier is CLOCK over a lock-free map (8.5 ns per hit, averaged over 32 parallel readers). The first version
gave each new entry initial credit to protect read-ahead. The present one gives no credit for hits until a third of the
capacity was inserted after the entry, so the blocks that a sequential reader has passed cannot outlive its read-ahead.

The crash test found wrong bytes in the memory tier, but only under `-race`. Pebble's `vfs.File.Write` may modify its
argument, its in-memory file system does so in race builds, and the disk tier passed it slices that readers share. The
disk tier now uses `WriteAt`.
