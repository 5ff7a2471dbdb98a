# A ring backup that was older than the retention period restored a tree whose root directory was gone

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/snapshot_before_an_old_backup_is_restorable`, `TestBackupOlderThanTheRetentionPeriodRestoresItsTree` and `TestSnapshotRestoresDirectoriesThatAnEarlierBackupHasLost` in test/operations, `TestRestoreLeavesAUsersSnapshotWithTheBackupsName` in internal/ring

After the restore, `mkdir` and even `restore / --at SNAPSHOT` exited 4. So a backup job that had stopped for two days left nothing usable.

Nothing retained the versions that a backup names. The snapshot that the manual advised has another commit index whenever someone saves in between.

Each backup now moves the snapshot `ring-backup` to its own commit index, once the file is in place. A hidden pin was rejected, because nobody could see or release the
space.

A restore points that snapshot at the restored tree. At first it also moved a user's snapshot of that name in an earlier release's backup; it now compares the record.

Earlier backups still depend on a snapshot of their own. For those, a `restore` by root now empties each directory that has lost its block, the root directory included, and
fills it from the source.

Cost: after the last backup, one tree stays stored until that snapshot is deleted. Its name is reserved. A ring that is restored from a first backup has no such snapshot until
the next. Emptying a lost directory is a transaction of its own.
