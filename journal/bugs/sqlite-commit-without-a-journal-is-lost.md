# A kill loses the unsynced commits of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sqlite_commit_without_a_journal_file_survives_a_kill`

With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, the rows that a killed process had committed were gone. A local disk keeps them. The bytes are in `pumalo conflicts`.

Such a commit is only writes to the database: no sync, no unlock, and no [journal that is emptied](sqlite-commit-is-undone-by-a-kill.md). The peer cannot tell it from half of a transaction.

Publishing the writes of every killed holder of SQLite's locks was built, and passed the test. It was not kept: a kill within a transaction would then publish a torn database, which no journal can repair, in place of a whole older one.
