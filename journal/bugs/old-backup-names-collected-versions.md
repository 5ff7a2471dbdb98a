# A ring backup that was older than the retention period restored a tree whose root directory was gone

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/snapshot_before_an_old_backup_is_restorable`, `TestBackupOlderThanTheRetentionPeriodRestoresItsTree` in test/operations

After the restore, `mkdir` and even `restore / --at SNAPSHOT` exited 4. So a backup job that had stopped for two days left nothing usable.

Nothing retained the versions that a backup names. The snapshot that the manual advised has another commit index whenever someone saves in between.

Each backup now moves the snapshot `ring-backup` to its own commit index, once the file is in place. A hidden pin was rejected, because nobody could see or release the
space.

Cost: after the last backup, one tree stays stored until that snapshot is deleted. Its name is reserved.
