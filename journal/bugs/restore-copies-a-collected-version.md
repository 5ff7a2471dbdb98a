# After a ring restore, restoring a collected old version exited 0 and made the current file unreadable

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/collected_history/restore_of_a_collected_version_leaves_the_file_readable`, `TestRestoreAfterARingRestoreNeedsAHolderOfEveryBlock` in internal/history

The restored ring lists the versions that were [collected after its backup](restore-lists-collected-history.md). The root block of one came from a cache, and the new version shared its deleted blocks, because the ring called its index retained.

From a commit before the ring's restore, `restore` now refuses a file with data blocks unless each of its blocks has a holder. The first version checked only the root block, and a second tester (a model) found that a peer
which had missed the collection still had that. `copy_file_range` copies the bytes of such a file instead of sharing its blocks; no test covers that call.

Cost: such a restore reads each file's tree nodes and asks the holders of all its blocks, and exits 4 while only the archive has one. Copies from snapshots that precede a restore of the ring are slower.
