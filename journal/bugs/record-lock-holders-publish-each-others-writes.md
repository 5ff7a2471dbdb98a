# Local processes that held `fcntl` locks on the same lock file published each other's unfinished writes to other files

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sync_publishes_no_write_of_another_holder_of_a_record_lock`

Two processes held a shared `lockf` on `data.lock`. One had written half of an update to `data`, and the other's `fsync` of its own read-write descriptor published that half.

All such processes shared one set of unsaved writes, because a database's connections rely on each other's syncs. That now takes the lock of a connection: SQLite's, or one on a part of a file with content, such as
LMDB's table of readers. A lock on a whole file or on an empty one is a mere mutex, as an `flock` is. What looks like a connection [still shares](mapped-writes-have-no-author.md).

A first attempt kept the rule only for SQLite. LMDB needs it too, if one process syncs what another has committed (`sync_of_an_lmdb_process_saves_the_unsynced_commit_of_another`).

Cost: programs with such a mutex must each sync or close their own writes. If worker threads of two users on one workstation leave theirs unsaved after the unlock, the later `close` now gets `ESTALE`.
