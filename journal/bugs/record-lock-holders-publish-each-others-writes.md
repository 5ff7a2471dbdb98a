# Local processes that hold `fcntl` locks on the same file publish each other's unfinished writes to other files

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sync_publishes_no_write_of_another_holder_of_a_record_lock`

Two processes hold a shared `lockf` on `data.lock`. One has written half of an update to `data`, and the other's `fsync` of its own read-write descriptor publishes that half.

Such processes share one set of unsaved writes, because a database's connections [rely on each other's syncs](mapped-writes-have-no-author.md). On a local disk that `fsync` makes the same bytes durable.

Limiting the rule to SQLite's locks was built. It passed the test and the five LMDB scenarios. It was not kept, because it came too late for the SQLite suites and an independent check,
and any other database whose one process syncs for the rest would silently lose commits at a kill.
