# After a ring restore, `fsck` and `purge` failed until the history that was collected since the backup had expired again

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/fsck_and_purge_succeed_after_restoring_a_backup_that_precedes_a_collection`, `TestRestoredHistoryOmitsPinnedAndLaterVersions` in internal/ring/state

A collection ran between the backup and the restore, and deleted versions that had expired meanwhile. The restored ring retains them again, so `fsck` reported their blocks as missing.
The mark was incomplete, and so a purge exited with code 6 before it had erased its bytes.

The ring's scan now names the versions that were replaced before the restore and are at no pinned index. The mark and `fsck` pass over such a version if a continuous member of its bucket denies its root block, and the archive lacks that too.
Current versions, snapshots and later history get no such exception. [Cached copies](fsck-reports-a-cached-collected-version.md) do not count.

Advancing the history's horizon was rejected. The backup's age would destroy intact history after a long outage, and the last collection's horizon would need a new format level.

Cost: `log` lists the collected versions until they expire again, and they are unreadable. `fsck` cannot tell them from such a version whose root block is really lost, or only on absent substitutes; a purge then sweeps its other blocks.
A snapshot that was deleted and collected after the backup returns, and must be deleted again. Until the ring runs this release, the walk is as strict as before.
