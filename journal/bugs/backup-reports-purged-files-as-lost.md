# A backup that overlapped a purge reported the purged files as lost, and advised restoring them

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPurgeDuringABackupIsNotReportedAsLoss` in test/backup

The pinned tree still named the files whose blocks the purge had erased. The command exited with 1, and stored an incomplete backup with a part of the purged content.

If a backup lacks a file and the time of the last purge has changed, it now writes no manifest and starts again at the current commit. That walks the tree a second time, and stores no block twice.
