# Purge

A leaked file could not be removed: snapshots keep versions for good, and a deleted block stays in its segment until half of that is garbage.
The options that were not chosen were rejected on paper.

## Hiding the versions

Old directory versions cannot be rewritten, because their hashes are their names. So the ring has tombstones, and answers a read
of a purged identity with a distinct pointer, which listings skip. Treating every missing identity as purged would have hidden real damage.
Keeping the tombstones on each peer would have let a peer that had not heard of them mark the versions again.

Versions have tombstones as well as identities. An open descriptor pins its version a minute later, and that pin would keep the
blocks or, once the root block is gone, fail every collection.

## What a directory covers

The first design judged each identity by its newest version: its recorded parent, or its current link count. A tombstone hides every version, so
`cp -al final scratch`, a new `final/f` and a purge of `scratch` destroyed a snapshot of `final/f`. Moving a file or directory in did the same.

The plan now computes the intervals in which each identity had a name below the path, and compares them with its link counts. Any surplus is checked in
a retained tree of that interval, because the ring forgets what happened between two snapshots. This needs no recorded parent, so it also holds for old files.

| Option | Why not |
|---|---|
| Ask `location` for each version's directories | A directory moves without a new version of its files. It is used for the check, not to find the intervals |
| Hide only the versions that were inside | The ring refuses copies by source identity. It would have to name versions, or a copy could commit erased blocks |
| Follow the rename of an ancestor, as `log` does | The old path is outside for whoever reads the snapshot. Keeping too much takes a second purge; removing too much is final |

With that rule alone, a renamed directory could never be purged, since each of its paths is outside the other. So a path that an earlier purge
in the audit log covered counts as inside. The model test then found files that no purge could reach: deleted before their directory moved,
they were kept by the first purge, and were never below the second path. A directory now takes all its former entries along.

## Which bytes to erase

The first design was a list of the purged blocks, which every peer, present or returning, would delete and drop from its cache. It is exact and
cheap, and wrong: bytes of the file are also in blocks that no retained version names.

- Versions that expired but are not yet swept, or are swept but not compacted, or are only cached.
- The root block of a commit attempt that lost a conflict. It holds a small file whole.
- Blocks of saves that failed or were killed.

So a purge is a whole collection, after which each peer rewrites all segments and empties its cache. That costs a rewrite of each store
and one cold cache for each purge. Zeroing dead records in place would cost only the garbage, but writes into sealed segments
beside live blocks. It is the next step if purges turn out to be frequent.

Fragments are systematic, so about half of them are plain text. Their encoder normally removes them, which depends on the plan and on
who is present. In an erasure each holder subscribes to the marks of its own fragments instead.

A returning peer starts another erasure, because it needs a mark. The others then rewrite only the segments that are newer than their
last erasure, and keep their caches.

## Data in flight

The first design had every peer sweep before any erased, and assumed that nothing could then bring a block back. That was wrong. An encoder
reads a batch and paces its sending, so plaintext fragments arrived after the holder's erasure. Repair, restoration, a hedged upload and a
prefetch have the same shape. The receiver's mark does not help, because it covers only the buckets that it had when the cycle began.

| Option | Why not |
|---|---|
| Check the mark again just before sending | The request can still wait in a socket, or in a paused process |
| Wait for all transfers between the sweep and the erasure | A call that has timed out can still arrive, and a paused peer cannot be waited for |
| Give every peer the list of purged blocks | It is incomplete, as above, and grows for good |
| Give every peer the whole mark | 8 bytes for each of the cluster's blocks, on each peer |
| Stamp the surviving blocks again, and refuse every old stamp | Stamps are in the archive's digests, so everything would be encoded again |
| **A fencing token on each transfer** | Chosen. One rule covers the stores and the cache |

The fence rises at the sweep. Raising it when the cycle begins would stop repair for the whole mark, and for good if the mark fails. So a peer
can receive an unfamiliar bucket during the mark, and the purge then marks a second time. The other cost falls on a peer that missed the purge:
until its own cycle, others copy and cache its old blocks only if their marks list them. Reads are never refused.

## Concurrent copies

A sweep deletes only blocks that are stamped before the previous epoch, so a purge advances the epoch twice. An ordinary cycle
lowers its limit to the oldest upload in progress, and in a studio some file is always open, so no purge would finish. Peers
therefore stamp their uploads again first.

`copy_file_range`, `restore` and conflicts reuse blocks without stamping them, and rely on their source's commit index being retained. A purge
breaks that. Refusing every index from before the purge would end all restores, so the transaction names its source identities, and the ring
refuses a purged one. Tombstones commit under the retention hold, or a running mark could miss both a source and its copy.

## Failed saves

A check on a running cluster found two ways in which a failed save outlived a purge. A file that was open for writing uploaded its edited blocks at
`close`, after the erasure. The ring refused the conflict, but the blocks stayed until an ordinary collection and compaction. And a new file
in a purged directory, which had no identity in the ring, was listed from its peer's spool afterwards, with its content.

A conflict now commits on the condition that `gc/erasure` is unchanged since it was checked against the tombstones and the purged paths in the audit log.
The purge lists the conflicts once more after its tombstones, so each conflict is either seen by the purge or sees it. A refusal writes a new demand.

| Option | Why not |
|---|---|
| Check before the upload, and never erase again | Full blocks are uploaded during `write`, and the purge can commit between the check and the upload |
| Refuse every conflict under a purged path | A save that fails a week later, in a new directory of that name, would lose its content. So the draft has the index of its `open` |

The price is one more erasure for each moment at which such files are closed.
