# Memory for unsaved writes

Each open file could buffer 32 MiB, nothing limited their sum, and a write of one byte loaded its 256 KiB block. 12,700
one-byte writes to 100 files grew a peer by 3,119 MiB.

| Change | Effect, through the mount of a local cluster (one run each) |
|---|---|
| Buffer only the written ranges | Those writes grow the peer by 1 MiB. They stay far below the limit, so this is the change's own gain |
| One limit of 128 MiB for all editors of a peer | 781 MiB of partly written blocks in 40 files grow it by 241 MiB, with the smallest cache |

While it writes a 2 GiB file, a peer peaks at 238 MiB. The mount, `put`, `publish`, `import` and the Go client all use
editors of one store, so one limit covers them. Blocks on their way to holders have their own limit of 96 MiB.

## Who frees the memory

| Option | Verdict |
|---|---|
| A semaphore on which writers wait | Deadlocks: idle open files hold the memory and never release it |
| Each writer stores its own buffers when the total is too high | Idle files keep the whole limit, and every other write becomes a stored block |
| The writer stores another editor's buffers | A writer would wait for a stranger's unreachable block, under its own timeout |
| Spill to a local file | A second store, with its own space limit and failures |
| **Background goroutines store the least recently used editors' buffers** | Kept |

Only the last was built. A waiting writer holds no editor's lock, and a spill reserves no memory, so nothing but the network
can delay progress. A spilled range is a [patch](small-writes.md), so spilling costs about the written bytes.

A spill can fail for good, as on a full cluster. Counting them against the limit would let
four such files block every write on the machine, and not counting them would leak. They count against a second limit of
the same size. Above that, those that a full cluster refused are [dropped](bugs/refused-files-fail-other-writes.md). A write retries the others once, and then fails with their error.

A flush loads the blocks that it merges or folds, so thousands of simultaneous closes would take the memory that the writes
no longer do. At most 64 blocks are assembled at once.

## Cost

A write now takes the editor's lock once and the limit's lock three times. A sequential write allocates the same bytes as
before, in 2,650 allocations instead of 2,120 for 64 MiB. A cached read of a file that is not inline makes 7 allocations
instead of 5. The machine was too loaded for reliable timings; in two alternating runs of
`go test -run xx -bench 'Sequentially|ReadCached' -cpu 1 ./internal/version`, a 4 KiB write took 1.1 to 1.7 µs longer and
such a read 0.4 µs longer.
