# After a failed sync the archive listed fragments that were not on disk, and could lose durable ones

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestFragmentsWhoseSealFailedAreNotListed`, `TestFailedSyncDuringCompactionLosesNoFragment` and `TestFragmentWhoseSyncFailedIsNotRecoveredFromThePageCache` in internal/archive/fragmentstore

The store listed 300 fragments and had 90 after a power loss. One failed sync during compaction turned 50 durable fragments into none.

Sealing only logged the failure, compaction marked the old copies deleted before it synced the new ones, and recovery scanned the page cache.

A segment now knows how many of its fragments are synced, and a failed sync drops exactly the others. Compaction syncs each batch before it marks it. Recovery syncs and evicts a
segment before it scans it.

Cost: compaction syncs once per MiB, while it excludes readers.
