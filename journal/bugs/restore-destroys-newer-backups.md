# Restoring an older ring backup destroyed the files of every newer backup

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/newer_backup_is_restorable_after_an_older_one_was_restored`

One automatic cycle ran between two restores, and none of 50 files of the newer backup was readable.

A restore advances the epoch so far that every block is old, and the restored ring retains none of the lost commits.

The first cycle after a restore or recovery now starts a hold of one retention period, during which cycles delete nothing. A peer that catches up on a purge from before the backup sweeps only
up to that purge's epoch.

Cost: expired versions stay for up to one more period. A new purge still deletes the lost commits' blocks, which may have the purged content.
