# After a failed disk sync and a restart, a peer could lose a copy of a block that it had confirmed

- **Status:** fixed
- **Rank:** 2
- **Found by:** a test that failed now and then
- **Test:** `TestFailedDeletionDoesNotRemoveABlockThatWasStoredAgain`, `TestFailedWritesAndSyncsLoseNothing` in internal/blockstore

The sync of a deletion failed, although its record reached the disk, and the compaction of that segment failed too. The segment's index file omitted the deletion, so a restart restored the block, and a save could rely on that copy.
Any later scan of the segment, after its index file was unreadable or removed, found the deletion and applied it. The model test showed this in one of about 40 runs.

A segment with a failed write or sync now gets no index file. The next start scans it, so the index and the disk agree from then on.

Cost: one scan of that segment at the next start.
