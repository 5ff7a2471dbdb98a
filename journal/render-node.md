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

The only reader ran each WRITE's handler, so a lookup waited for up to one from each writer. A WRITE of 64 KiB or more now starts another reader,
unless the previous request came from the same thread.

## Locks

Node IDs and handles are in 32 shards each, so finding them takes no global mutex.

## Memory after a walk

The kernel keeps each inode until the machine lacks memory, and the daemon has about 1 KB for each, which Go's collector doubles.

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` | Rejected. It also detaches a bind mount of the file, and marks the path of an open one as deleted |
| `FUSE_NOTIFY_PRUNE` | Chosen. It drops only what is not in use. It needs Linux 6.18, so older kernels behave as before |

Files that were never opened have no pages, and 16,384 are kept. Opened ones have their own limit of 131,072, so that `du` does not drop a shot's pages.
