# One mount under a render node's load

The runs are from one 32-core machine with Linux 7.3, whose load average was 100 to 200. Counts and memory are reliable. Times are not,
unless they differ tenfold.

## Three packages

The live and the read-only file system shared every handler, behind 19 branches. They are now `mount` and `mount/pinned`, over `mount/nodes` and
`mount/treefs`. The inode is generic in what only one of them keeps. Serving `.pumalo` from a nested pinned file system was rejected: renames, links and
`copy_file_range` cross that border, and the branches would have stayed. The one bug of the split was go-fuse's default OPEN, which succeeds, where a
view needs `ENOSYS`. `TestNextTaskKeepsWhatHasNotChanged` found it.

## A cached file waited behind stalled reads

The kernel sends a buffered READ as a background request, and 256 unanswered ones blocked every other. A cached file of 32 MiB beside 300 stalled
reads took 6.84 s, against 0.08 s beside 32. With a limit of 4,096 it takes 0.13 s, against 0.11 s. A waiting READ of up to 128 KiB now holds
a buffer of that size, and not 1 MiB. The kernel lowers the limit of an unprivileged mount to `fuse.max_user_bgreq`.

## Lookups waited behind bulk writes

[A later design](parallel-requests.md#a-load-beside-streaming-writers) replaced this one.

The only reader ran each WRITE's handler, so a lookup waited for up to one from each writer. A WRITE of 64 KiB or more now starts another reader,
unless the previous request came from the same thread. **The aim of twice the quiet time is not shown.**

| Beside eight writers, alternating | Without | With |
|---|---|---|
| A model whose WRITE sleeps for 1 ms: median lookup in µs (16 when quiet) | 1,070, 1,302, 1,220 | 196, 66, 290 |
| The same: WRITEs in 1.2 s | 2,681, 1,709, 2,342 | 1,545, 1,716, 2,198 |
| Pumalo: median of three warm loads of 2,000 files, in s (0.3 when quiet) | 1.1, 2.7, 1.5, 0.9 | 1.4, 1.7, 1.5, 1.6 |

The real runs show no gain. The peer was short of CPU in them, so they need repeating on an idle machine. A reader also counts as available
while the kernel copies a WRITE's megabyte to it, so a lookup still waits for those copies. Removing that needs several readers that wait at once.

## Locks

Node IDs and handles are in 32 shards each, so finding them takes no global mutex. **No gain was measured.** `BenchmarkTablesOfAnOpen` took 156-166 ns
before and 163-197 after on one thread, and 305-378 and 352-401 on 16, which on that machine hardly ran at once. The peer likewise got less than one core
beside 16 callers. Whether the shards pay must be measured on an idle machine.

A failed lookup still takes these global locks, by reading: the inode table's three times (`beginWalkStep`, `GetEntryPath`, `getPermissionChange`), the
profile recorder's and go-fuse's twice each, and those of `openfile.Table`, the lease cache and the running clock. A path that is read without the lock would be
wrong during a rename, so it would have to be cached for each directory. go-fuse's could be divided among several `ProtocolServer`s. Neither was built then; [both now have a solution](parallel-requests.md#throughput).

## Memory after a walk

The kernel keeps each inode until the machine lacks memory, and the daemon has about 1 KB for each, which Go's collector doubles.

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` | Rejected. It also detaches a bind mount of the file, and marks the path of an open one as deleted |
| `FUSE_NOTIFY_PRUNE` | Chosen. It drops only what is not in use. It needs Linux 6.18, so older kernels behave as before |

Files that were never opened have no pages, and 16,384 are kept. Opened ones have their own limit of 131,072, so that `du` does not drop a shot's pages.

| RSS in MiB during `find`, with `memory_cache = "64MiB"` | Start | 100,000 files | 200,000 | 300,000 | 400,000 |
|---|---|---|---|---|---|
| Without pruning | 177 | 504 | 758 | 1,042 | 1,277 |
| With it, two runs | 170, 160 | 431, 474 | 467, 503 | 532, 590 | 596, 612 |

The live heap fell from 655 to 267 MB. The inodes have left its largest items, and about 90 MB of the rest are profiles. The RSS still grows,
and [a million files](memory-budget.md) were measured only later. Pinned mounts and views prune nothing, because they do not see which inodes the kernel uses.

## Applications, against 62e90e5

`tools/time-applications` with Blender 3.4.1, OpenImageIO 2.4.7 and conda-forge's OpenUSD, on six peers, at a load average of 55 to 130. Medians in ms of five alternating runs, and of twenty more for the rows that seemed slower:

| A mount's first use; again | 62e90e5 | Now |
|---|---|---|
| Blender | 1,758; 1,614 | 1,608; 1,498 |
| `usdcat`, five runs | 167; 181 | 204; 222 |
| Twenty | 242; 202 | 223; 165 |
| Python | 542; 441 | 515; 430 |
| `ls -lR` | 157; 115 | 150; 88 |
| `find`, five runs | 47; 16 | 40; 24 |
| Twenty | 50; 21 | 38; 33 |

Single runs differ up to fivefold. The second `find` was slower in both series. A script that repeats it on twelve trees did not confirm that: 26, 25, 24, 25 and 22 ms before, and 24, 26, 26, 25 and 26 now.

## Linux 6.1

All of test/reload and test/posix ran under `tools/test-on-linux-6.1`, with two or three emulated cores on a machine whose load average was 50 to 230. test/reload passed, and five tests of test/posix failed:

| Test | Cause | Now |
|---|---|---|
| `TestWriteThatWaitsForHoldersBlocksNoRead`, `TestChangesWaitThroughAnOutageAndBlockNoRead` | [A reader's `close` waits for the inode's lock](bugs/close-waits-for-a-sync-on-older-kernels.md) | Before Linux 6.18 they wait only for the bytes of that file, and pass |
| `TestPeerRestartKeepsBasesAndUnsavedWrites` | It read one byte of nine, which before 6.6 counts as a reload, as documented | Its file has two pages, and it passes |
| `TestConcurrentCalls`, in one run of two | A rename got `EBUSY`. The peer has one source of that, [a removal that waits a second for a slow change](bugs/slow-rename-commits-and-reports-enoent.md) | Unchanged |
| `TestChangesAreVisibleOnAnotherMount` | 1,000 appends from two mounts exceeded the script's timeout of 2 minutes | **Still fails**, in both runs. Its sibling took 66 s for 400, so emulation may explain it. Natively they take 2.8-3.1 s, and 2.5-3.2 at 62e90e5 |

`TestManyLockWaitersAreServed` had once been killed there. Its script took 54 s. With the four emulated cores on one real one it was killed at that timeout, which the test did not say, and now does. The first failure's log is gone,
so that is its likely cause. The work is quadratic: 500, 1,000 and 2,000 waiters cost the peer 0.85, 2.3 and 7.4 CPU seconds natively. Each unlock reads the process's `maps`, which has two lines for each thread (37%), and schedules
every waiter (12%). Parsing only the shared mappings brought 2.50, 2.32 and 2.31 s to 2.09, 2.03 and 2.06.
