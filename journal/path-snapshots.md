# Snapshots of a path

## Problem

An independent tester (a model) found that any user's snapshot held every show's deleted files against their quotas, and that the
owners of those shows could not delete it. A snapshot pinned a commit index, and the ring knows identities but no paths.

## Options

None of the first three was built. Each was rejected by following its effect through the readers of history.

| Option | Why not, or why |
|---|---|
| Pin the index in the ring, and let the collector's mark walk only the subtree | The ring would keep answering for the other paths after their blocks were deleted. `log`, `du`, `purge`, `fsck` and the source check of a commit would each need their own filter, and one that lacked it could commit a copy of deleted blocks |
| Pin the subtree's versions, as open files do | 32 bytes for each file, and the ring could not map an identity to its version, so no read at that index would work |
| Copy the subtree to a hidden directory | One root block for each file, and no commit index for `--at` |
| Give the ring the set of identities (chosen) | One predicate decides about reads, history, pruning, the collector's scan and the source of a commit. The collector itself is unchanged |

The set has the first 8 bytes of each identity. A collision only retains another identity, and does so consistently. The cost is the ring's memory: 8 MB
for each snapshot of a million files, so there are limits for each user and for the cluster. Daily snapshots of one show do not share their sets.

## What could have lost data

- The collector's hold freezes the list of pinned indexes, because a version can be copied to an identity that the scan has passed and then lose
  its pin. Freezing the sets would have put megabytes into the ring's metadata. Instead a scope outlives its deletion until the hold ends.
- An export or a pinned mount pins its index. On an index that only a scope retains, an ordinary pin would have made the whole tree retained again,
  with its blocks gone. Such a pin now retains only the scopes.
- A purge asks a past tree whether a batch of moved files had a path outside the purged directory, and took "expired" for "no". One file outside the scope would
  have hidden the answer for those inside. It now bisects the batch.

A model test draws swaps, scopes, pins, holds, expiry, pruning and restarts, and compares every identity at every index, the history and the scan. It has failed
for each of four planted faults, though one run of 100 sequences missed one of them: no deferral for a hold, none for a pin, an ordinary pin on a scoped index, and pruning without the identity.

A peer caches the pointers of a past tree for good, and so would have gone on answering for the other paths, with blocks that may be deleted. It drops those of
an index when it first finds that only paths are retained there.

## Quotas

Charging the bytes that a creator cannot read to the nearest readable ancestor was rejected, because `du` would then disclose the size of a private directory's deletions. They count nowhere.
The accountant cannot decide from commit indexes alone: past retention the ring forgets when a file was deleted, so any later snapshot of root's would have seemed to hold
it. Where some candidate's creator cannot read the directory, it asks the ring whether one of the others has that version.

## Measurements

Creating one reads directories and no file. On a busy machine with a local cluster, it took 0.10 s for 104,223 files and 0.49 s for 1,042,230, in directories of about 1,000.

## Independent test

An independent tester (a model) kept a snapshot of 3,008 entries on a local cluster with a retention of 8 s. It had hard links to the outside, a patched file, a copy, a large directory
with recent changes, and entries that were later moved out. Every byte matched after collections, a restart, and a restore of the ring, and so did its `cp` and `restore`. A deleted file of 60 MB
outside it was freed, and other paths were past retention for `get`, `cp`, `restore`, `export`, `revert`, `changes` and further snapshots. A file that was later made private stayed unreadable. It found no fault.
