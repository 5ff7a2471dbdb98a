# SQLite rolled back a committed transaction after its process was killed

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/sqlite_commit_survives_a_kill_with_normal_sync`, `TestSQLiteKeepsTheCommitsOfAKilledExclusiveConnection` in test/applications

**How it showed.** With `journal_mode=TRUNCATE` and `synchronous=NORMAL`, a commit was gone after a later kill if the connection had kept a lock. With
`locking_mode=EXCLUSIVE` and `synchronous=OFF`, all were.

**Cause.** The commit point is the unsynced emptying of the journal. A kill withheld that write, and the next reader found a hot journal.

**Fix.** When the holder of a database's exclusive lock empties its journal or zeroes its header, the peer saves the database and then the journal. Publishing everything at
the kill was rejected: it takes two commits, and a failure between them leaves a journal for another state of the database.

**Cost.** An exclusive connection with `synchronous=OFF` now waits for the cluster at each commit. Without a journal file (`MEMORY`, `OFF`) its commits are still saved
only by a sync, an unlock or the close.
