# A kill within a transaction can tear the database of an exclusive SQLite connection that has no journal file and no syncs

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/kill_within_a_later_commit_without_a_journal_file_publishes_no_part_of_it`

It takes `journal_mode=MEMORY` or `OFF`, `synchronous=OFF`, `locking_mode=EXCLUSIVE` and an earlier unsaved commit. SQLite documents this result, and a local disk gives it too, but less often: 5 of 30 kills of a writer that never pauses, against 17 on the mount.
The last saved version stays in history.

It is the cost of [keeping such a connection's commits](sqlite-commits-without-a-journal-are-withheld.md), which were all withheld before. The peer cannot tell whether the last writes are a whole commit.
Publishing only up to the last decrease of the offset would lose an acknowledged commit instead. That was not built.
