# A lock ended before the writes that it guarded were saved

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/exit_saves_a_guarded_file_before_it_releases_the_lock`, `TestScenarios/applications/sqlite_commit_survives_a_kill_with_normal_sync`, `TestScenarios/writes/flock_released_by_close_saves_first`, `TestEndOfALock` in test/posix

Programs that locked `counter.lock`, rewrote `counter` and exited gave out 22 of 180 numbers twice. SQLite with `journal_mode=TRUNCATE`
rolled back a committed transaction after a kill. An `flock` that ended by `close` saved nothing of a second descriptor.

An unlock saved only the locked file, and a release only its own descriptor.

Each lock now lists the files that its holder writes while it has an exclusive range. An unlock, a downgrade, a close and a release save
them first, in the order of their last writes (internal/openfile/unlock.go). A killed holder's writes are withheld before the lock ends. Appends that
cannot be committed then are listed as a conflict, because they would commit inside the next holder's lock. The writes of children, those under
a shared lock and those under SQLite's WAL locks stay out: each would publish a half-written scene.

Cost: an unlock publishes any file that its process has written under that lock, also an unfinished one, and takes a commit for each.
