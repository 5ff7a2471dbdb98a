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
| Segments with a Pebble index | An idle Pebble instance takes 0.4% of a core and up to 27 MiB | Most of an idle peer's budget (T13) |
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
270-349 MB/s, which suggested that bulk writes need `O_DIRECT`. That was wrong: with frequent syncs the buffered store
matches direct I/O, and it keeps a just-saved block in the page cache for its first readers.

## The read cache

The memory tier is CLOCK over a lock-free map (8.5 ns per hit, averaged over 32 parallel readers). The first version
gave each new entry initial credit to protect read-ahead. The present one gives no credit for hits until a third of the
capacity was inserted after the entry, so the blocks that a sequential reader has passed cannot outlive its read-ahead.

The crash test found wrong bytes in the memory tier, but only under `-race`. Pebble's `vfs.File.Write` may modify its
argument, its in-memory file system does so in race builds, and the disk tier passed it slices that readers share. The
disk tier now uses `WriteAt`.
