# After a ring restore, `@INDEX` of a lost commit showed another tree, and a second restore reused indexes

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/index_of_a_lost_commit_gives_no_other_content`, `TestScenarios/operations/publish_is_refused_after_a_second_restore`, `TestRestoredRingRefusesTheIndexesAndTimesOfLostCommits` in internal/ring

A pinned mount came back with older files. After a second restore, `publish` took an export from the first for newer than a colleague's save, and overwrote it.

A restore added 10¹⁰ to the commit index and recorded nothing, so every skipped index and time resolved to the backup's last commit, and two restores of one backup
started at the same index.

The state now lists its gaps, and reads inside one are refused. The check is left out of transactions, which a member of an earlier release must apply alike. The
new index is also at least the Unix time in microseconds. No ring commits a million times a second, so that exceeds every earlier restore's indexes, and it stays
below 2⁵³ for JSON readers. A gap that grows with the backup's age was rejected: it orders restores of one backup, but not of a restored ring's backups.

Cost: indexes have 16 digits after a restore. Times between the backup and the restore are refused even if nothing was committed then. The order of restores needs a
right clock, and is lost if a restored ring's backup is restored within three hours and then an older one; the indexes still differ, and the earlier ones are refused.
