# A kill lost the unsynced commits of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sqlite_commit_without_a_journal_file_survives_a_kill`, `TestKilledSQLiteConnectionWithoutAJournalFile` in test/applications

With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, the rows that a killed process had committed were gone. A local disk keeps them.

Such a commit is only writes to the database: no sync, no unlock, and no [journal that is emptied](sqlite-commit-is-undone-by-a-kill.md). A killed writer's writes were withheld.

They are now published, unless the peer sees that they do not end with a commit (internal/openfile/sqlite_no_journal.go):

- The transaction has a journal file.
- The header was not written under this lock. The first commit begins with it.
- The file does not match the header's page count.
- The connection's last commit without a journal was synced or unlocked, and since then no second commit has begun and no second has passed without a write.
  This protects the other modes. It misjudges a connection that changes its pragmas, commits once and is killed within a second.

A first attempt published the writes of every killed holder of SQLite's locks. That includes half a transaction whose journal is withheld.

Cost: with these three pragmas, a kill *within* a transaction can leave a torn database, as SQLite documents, or else the last saved version. That version stays in history.
These are 30 kills each at a random moment, with transactions that change two tables and an index:

| Connection | Local disk: torn | Mount: torn | Mount: older version |
|---|---|---|---|
| The three pragmas, 5 ms between commits | 0 | 0 | 0 |
| The same, committing without a pause | 5 | 17 | 4 |
| Normal locking, without a pause | 4 | 0 | 0 |
| With syncs, or with a journal file, without a pause | 0 | 0 | 0 |
