# After a ring restore, `fsck` and `purge` fail until the history that was collected since the backup has expired again

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/fsck_and_purge_succeed_after_restoring_a_backup_that_precedes_a_collection`

A collection ran between the backup and the restore, and deleted versions that had expired meanwhile. The restored ring retains them again, so `fsck` reports their blocks as missing, and `log` lists them.
Collections delete nothing, because their mark is incomplete, and so a purge exits with code 6 before it has erased its bytes. Current files are intact.

That ends once the new ring has run as long as the old one did after the backup. A snapshot that was deleted and collected after the backup returns, and must be deleted again.

Advancing the history's horizon by the backup's age was considered, and rejected. The restore cannot tell how much of that age the old ring was running, so after a long outage, or with a clock that is ahead, it would
destroy history that is intact. A fix needs the horizon of the last collection, which the peers would have to keep and report to the ring.
