# Independent tests of the data path

An independent tester (a model), who wrote none of it, tried to make the swarm, the predictors, the overload rules, the disk cache and the pruning of inodes
give a wrong answer. The runs used real processes and mounts on one 32-core machine, at a load average of 150 to 300, so the times are rough. The scripts are not kept.
The first runs were of 0f01452. Those with a second figure were repeated on 09e97b7.

## Found

| Finding | In 62e90e5 | State |
|---|---|---|
| [`warm` could keep purged blocks](bugs/warm-keeps-purged-blocks.md) | Yes, by its code | Fixed |
| [Saves wait 1-2 s for paused holders](bugs/saves-wait-for-paused-holders.md) | No | Fixed since |

## Runs

Crowds had `memory_cache = "16MiB"`, `disk_cache = "40MiB"` and `serve_rate = "24MiB"`, so both tiers kept evicting. Every byte was compared.

| Run | Result |
|---|---|
| 11 mounts read a shot of 33 MiB beside saves. Two readers killed; 4 of 14 peers paused for 14 s; four at a time paused briefly; disk caches overwritten; cache directories removed | No wrong byte, no failed read on a live mount, no lost save, and a clean `fsck --read-data`. Neighbors served 7,949 blocks in the first run. The repetition was as clean |
| 10 mounts read, or map, 40 files in new process groups, while a writer replaces them in place and by rename. Pauses, kills, corrupt and removed caches | 70,920 and 56,200 reads. Each was one whole version, and at least the one acknowledged before its open |
| `pumalo bench crowd` and `farm` on 12 mounts, with shots of 32 MiB, under 26 rounds of such faults | No wrong answer or error. Neighbors served 3,006 blocks |
| Purges during a crowd, during `warm`, and with a reader paused; four and three | No data directory had the bytes when `purge` returned, except that of the paused peer, which erased them on its return |
| 62e90e5 upgraded node by node under reads and saves; crowds and a purge with half of the peers upgraded, and a writer of each release; old caches, and one downgrade | Nothing wrong, in both runs. `TestRollingUpgrade` passes |
| Saves with 4 of 14 peers paused. Then those four, the writer and one more were killed | Two other peers read all 63 files by version ID |
| 10 of 12 peers paused or killed; 48 concurrent reads with no source | `EIO` within 9.1 s, against 8.9 s for 62e90e5. Reads of blocks that only one cache had took at most 3.0 s in both |
| A single read with no source | `EIO` after 8.6-9.4 s. SIGTERM ended it in 10 ms |
| `serve_rate = "1MiB"`, eight readers and two pauses | No read failed. 32 s, against 52 s for 62e90e5 (one run each) |
| A `stat` of 20,000 files, and an `open` of 156,000, beside files that are open, mapped, locked, watched, bind-mounted or unsaved | Stale saves and renames were refused, reads were current, and the lock and the watch held. `fincore` showed that the second walk had pruned a closed file |
| A recorder of client calls, for 120 s of emptied and rolled-back disks | 12 reports in 56,987 events; see below |

The recorder's reports are of two kinds, and 62e90e5 gives both. Eleven are `ESTALE` for a rewrite under a lock, which fits the manual's rule for a process that has not read the newer version. They also occur without faults.
One is a log whose truncation was committed before its write got `EDQUOT`, as the manual says. The run of 62e90e5 had one more, which was not examined: after an edit, `stat` gave 266,239 bytes for a file of 262,144.

The checkers can fail. They reported a flipped bit, an outdated version, outdated bytes after the walk, and the recorder's 13 planted errors. The search for purged bytes found them in 59 to 221 files before each purge.

A wrong guess: the first checker of reads with no source took a short read for wrong bytes, in both releases. Those bytes are right, and the next read gets `EIO`.

Not tested: hung or full disks, partitions, `pumalo run` and pinned mounts in a crowd, and more than 14 peers.

## Tests that the changes altered

In internal/replication, internal/profile and internal/tree, by reading their diffs:

- **Weaker.** `TestReadersServeTheirSlicesToACrowd` required that 60 readers share a slice of 60 KB. It now takes 256 readers, or 200 KB, because each holder sends a small slice to 32 readers.
- **Weaker.** The neighbor's misses in `TestNeighborServesAPartOfItsSlices` need only be positive, where the old test required exactly one.
- The five tests of upstream peers have successors for the swarm. Those of faulty, recovering and overloaded sources keep their bounds.
- The deleted tests of listings, budgets, new subtrees and small files have successors by name in internal/readahead, whose bounds were not compared. One of them,
  `TestSmallFilesAreLoadedWholeOnceTheRangesDiffer`, bounded the time of a load on a simulated cluster.
