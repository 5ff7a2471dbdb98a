# After the restore of a backup from before the purge of a directory, every purge exits with code 6 and erases nothing until that directory's files have expired

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/restored_purges/purge_of_a_directory_can_be_repeated_after_a_restore`

The restored ring names versions whose blocks are gone, and no mark completes while one is retained. Purging each such file again removes it. The files of a purged directory cannot be found, because its entries are gone too,
so they are only freed, and then retained like any deleted file. The command names the unreadable version. A backup that is taken after each purge, as the manual says, avoids this.

**Dropped attempt.** The ring extended [its exception for collected history](restore-lists-collected-history.md) to every version that was committed before the restore and has since been replaced. The test passed.
But that covers each file of the backup for good, so a cycle and `fsck` would silently pass over a recent version with a lost root block, and `TestRestoredHistoryOmitsPinnedAndLaterVersions` failed. A delayed erasure is the lesser harm.
