# A log in a directory's root

## Problem

On 495 machines a batch of 120 directory operations took 57 ms to store, and on 245 one of 57 took 38 ms, with a round trip of 3 ms. Each writer's names have their own
prefix, so a batch rewrote about one leaf for each operation, and waited for the slowest of hundreds of holders. Some hosts steal half of their machines' CPU time.

## Design

The root of a directory with more than one leaf carries a sorted [log](../docs/formats/version.md#directory-log) of additions, replacements and removals. A temporary name that is
created and renamed before a merge never reaches the tree.

| Question | Options | Chosen, and why |
|---|---|---|
| The top node | In the root; or in a block of its own, which makes the root smaller | In the root. Otherwise every cold lookup costs another round trip |
| The log's form | A sequence of batches; or one sorted set | The set. A lookup is a binary search, and a create and its removal cancel |
| The entry count | Counted by readers; or a flag in each item that the tree has the name | The flag. The decoder checks the size, and a listing knows how many more entries to read |
| Who merges | Always the background; or the change itself | The background only for an [owner](directory-owners.md). Peers that take turns would each store a merge that nobody commits |
| How much one merge takes | Everything; or a range | A range of 16 KiB, in rotation. All of 495 leaves are about 9 MB in three copies, or 150 ms of the link. A rotation also meets each leaf when it has the most items |
| The log's length | Fixed; or by the batch's size | 1 KiB for each edit of a batch, from 2 to 80 KiB. Calculated for 4,000 new names a second: 45 KB of log cost 5 MB/s in roots and 36 in leaves, and 90 KB cost 11 and 18 |
| Changes during a merge | Restart it; or apply it to any version with the same tree | The latter. It remembers what the old tree had for its names, so an item that was cancelled meanwhile becomes a removal |

The rejected options were reasoned about, not built. The log has no block references, so the collector, `fsck`, purges and quotas needed no change: they use the three
functions that look up, list and compare entries. A property test compares those with a map, across merges that are prepared early and applied late.

## What it gains by itself

`TestFrameModel -frames.peers 128`, 5 s on the fake clock, with everything else as it is now. Frames a second, and p50/p99 in ms; one run each.

| | No stutter | `-frames.stutter 100ms` | Messages of stores for each frame |
|---|---|---|---|
| No log | 802; 152/303 | 272; 470/1,024 | 38.8 |
| A log that batches merge themselves | 806; 151/281 | 290; 301/1,184 | 36.1 |
| With merges in the background | 805; 152/261 | 396; 278/729 | 33.5 |

It gains only where holders are slow, as expected: the model charges nothing for bytes or CPU time. On 64 real machines a batch of 12-13 operations took 10-12 ms to store, and one call of a
store 8-9 ms. No run without the log was made there.

A lone writer of 1,000 consecutive names in a directory of 100,000 stores under 100 tree nodes, where it stored 2,000. Its root grows by up to 2 KiB, and still has the top node of up to 8 KiB.
A directory of one leaf has no log, so a create there stores up to 8 KiB as before.

**A wrong turn.** The first runs with a stutter showed no gain (266 frames a second with the log and 295 without, on 200 peers). The model's frames were inline. An origin may not store the new root
of a renamed file of up to 16 KiB, because [a purge may have erased that content](bugs/refused-rename-stores-purged-content.md), so the owner stores those, and its batch is dozens of blocks again. [Steering](owner-throughput.md) has since made those
one request to each holder. The model's frames now have a block of their own, as real ones do.

An independent tester (a model) [checked listings, `diff`, collection, purges and quotas](directory-owners.md#an-independent-test) on directories with logs, and ran the property test on 3,000 cases. It found no fault.
