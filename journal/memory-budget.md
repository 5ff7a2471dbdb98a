# Walks of millions of files

The aim is a peer within `memory_cache` and 600 MiB, which is 1,368 MiB by default. The runs are from a 32-core machine with Linux 7.3 and a load average of 60-130, one run each.
The cluster had three peers, so **the measured peer also stored every block**, whose index takes about 90 bytes of its resident memory for each.

## The collector doubled the caches

After `du` of two million files the live heap was 610 MB, and the peak RSS 1,526 MiB. The kernel's inodes were only 12 MB of that, because they are [pruned](render-node.md#memory-after-a-walk).
Decoded roots and cached blocks of 200 bytes are mostly pointers, so the [heap tuner](node-memory.md) let the heap double.

A peer's headroom now also ends at `memory_cache` and 320 MiB, but is never under a quarter of the live heap. `GOMEMLIMIT` has no such floor. Smaller caches would cost every load, for the sake of a walk.

| Walk | Peak RSS before, MiB | Now | At the start | The keeper's journal, which the RSS includes |
|---|---|---|---|---|
| `du` of a directory of a million | 1,392 | | 307 | 4 |
| `du` of a million files in 5,000 directories | | 1,251 | 337 | 4 |
| Both in turn | 1,526 | 1,289 | 337 | 4 |
| `du` of five million | | 1,344 | 562 | 4 |
| `lstat` of the directory of a million, in random order | | 1,313 | 560 | 4 |
| `cat` of a million | | 1,506 | 592 | 36 |

The last row is over the aim. Its heap had 285 MB of the store's index, and 170 MB for the 131,072 opened files whose pages the kernel may keep. Of each file's 1,150 bytes, 96 were a channel that the edit mutex
had left in its queue, which is fixed. Moving the state of directories out of the inode would save 128 more, and was not built.

The price is more collections once the live heap is near the budget. The walk of five million took 250 µs of CPU time for each file, and that of one million 123. How much of that is the collector was not isolated.

## `du` of a large directory

`du` of a directory of a million files took 440 s, and each lookup missed. GNU's `fts` reads 100,000 entries and, if there are more than 10,000, sorts them by inode number. Readahead follows names, so every file
waited for the ring and then for its root.

| Option | Verdict |
|---|---|
| Inode numbers that follow the names | They come from the identity, and must survive a rename |
| Load the whole directory after some misses | A session has at most 131,072 leases, and the decoded cache about 380,000 roots |
| Load all that a program lists | `ls` would lease a million files, and never use them |
| Sort the listed identities too, and load ahead once eight lookups have followed that order | Chosen: 99 s, and 74 s in a later run, at 121 CPU seconds against 475 |

The window grows with the program's progress, to 2,048 entries. In the first run 40% of the lookups still found no cached node, probably because the full caches evict a new entry before its use. The floor is
one round trip of 23 µs for each file, so ext4's 2.9 s are out of reach. A random order still waits for each file.

## Before Linux 6.18

Those kernels cannot be asked to prune, so the peer keeps about 1.1 KB for each file that they remember, and the journal 256 bytes. By the kernel's source as remembered, a remount drops every unused inode. It was not built:
it needs root, drops the pages of every shot, and waits for writeback in a thread that a kill could not end.

## `cat` of a million files, without the other trees

The row of 1,506 MiB was from a peer that also stored the other seven million files, and had 592 MiB before the walk. With only the million in the cluster, four `cat` processes, and one run each:

| Peer | RSS at the start, MiB | Peak | Live heap, MB |
|---|---|---|---|
| Without storage | 65 | 1,274 | 724 |
| Stores every block, whose index has 59 MB | 254 | 1,300 | 743 |

Both are within the 1,368 MiB. **The bound does not hold for a peer that stores millions of blocks more.** Their index is live heap that no budget shrinks, and the collector's headroom is at least a quarter of the live heap.
Smaller inodes would save about 20 MB of the 138 MiB. Giving the index a share of `memory_cache` would keep the bound, and slow every load on the peers that store most. Neither was built.
