# Purge

A leaked file could not be removed: snapshots keep versions for good, and a deleted block stays in its segment until half of that is garbage.
The options that were not chosen were rejected on paper.

## Hiding the versions

Old directory versions cannot be rewritten, because their hashes are their names. So the ring has tombstones, and answers a read
of a purged identity with a distinct pointer, which listings skip. Treating every missing identity as purged would have hidden real damage.
Keeping the tombstones on each peer would have let a peer that had not heard of them mark the versions again.

Versions have tombstones as well as identities. An open descriptor pins its version a minute later, and that pin would keep the
blocks or, once the root block is gone, fail every collection.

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

A returning peer starts another erasure for everyone, because it may have encoded or copied a dead block meanwhile. The others then
rewrite only the segments that are newer than their last erasure, and keep their caches.

## Concurrent copies

A sweep deletes only blocks that are stamped before the previous epoch, so a purge advances the epoch twice. An ordinary cycle
lowers its limit to the oldest upload in progress, and in a studio some file is always open, so no purge would finish. Peers
therefore stamp their uploads again first.

`copy_file_range`, `restore` and conflicts reuse blocks without stamping them, and rely on their source's commit index being retained. A purge
breaks that. Refusing every index from before the purge would end all restores, so the transaction names its source identities, and the ring
refuses a purged one. Tombstones commit under the retention hold, or a running mark could miss both a source and its copy.
