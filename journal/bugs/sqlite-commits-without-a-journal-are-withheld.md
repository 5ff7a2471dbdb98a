# A kill lost the unsynced commits of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestKilledSQLiteConnectionWithoutAJournalFile` in test/applications, `TestScenarios/lock_limits/kill_within_a_first_commit_without_a_journal_file_publishes_nothing`

With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, the rows that a killed process had committed were gone. A local disk keeps them.

Such a commit is only writes to the database: no sync, no unlock, and no [journal that is emptied](sqlite-commit-is-undone-by-a-kill.md). A killed writer's writes were withheld.

They are now published if all of this holds (internal/openfile/sqlite_no_journal.go):

- The connection has SQLite's exclusive lock, and its transaction has no journal file.
- A commit has ended with no sync and no unlock. A commit writes in ascending order, so that shows as unsaved writes that begin with the header, and later go back to a lower or equal offset.
- The file matches the header's page count.

[A single commit](sqlite-commit-without-a-journal-is-lost.md) is still withheld.

A first attempt published the writes of every killed holder of SQLite's locks. That includes half a transaction whose journal is withheld.
The second did not require the end of a commit. An independent tester (a model) killed ordinary connections with `journal_mode=MEMORY` within their first one, and got 20 torn databases out of 20.
The third also took a second without a write for that end, and a write of the header at any position. It tore the databases of connections that were stopped within a commit, or killed within a rollback.

Cost: with these three pragmas, a kill *within* a transaction can leave a torn database, as SQLite documents, or else the last saved version. That version stays in history.
These are 30 kills each, with the second attempt, at a random moment, with transactions that change two tables and an index:

| Connection | Local disk: torn | Mount: torn | Mount: older version |
|---|---|---|---|
| The three pragmas, 5 ms between commits | 0 | 0 | 0 |
| The same, committing without a pause | 5 | 17 | 4 |
| Normal locking, without a pause | 4 | 0 | 0 |
| With syncs, or with a journal file, without a pause | 0 | 0 | 0 |
