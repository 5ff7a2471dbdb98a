# A lock ended before the writes that it guarded were saved

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/exit_saves_a_guarded_file_before_it_releases_the_lock`, `TestScenarios/applications/sqlite_commit_survives_a_kill_with_normal_sync`, `TestScenarios/writes/flock_released_by_close_saves_first`, `TestEndOfALock` in test/posix

Programs that locked `counter.lock`, rewrote `counter` and exited gave out 22 of 180 numbers twice. SQLite with `journal_mode=TRUNCATE`
rolled back a committed transaction after a kill. An `flock` that ended by `close` saved nothing of a second descriptor.

An unlock saved only the locked file, and a release only its own descriptor.

Each lock now lists the files that its holder writes while it has an exclusive range. An unlock, a downgrade and the close or release that
ends it save them first, in the order of their last writes (internal/openfile/unlock.go). Appends that cannot be committed then are listed as a
conflict, because they would commit inside the next holder's lock.

The first attempt saved every such file, also at the close of a duplicate. The random fault test then read a torn version: one thread had ended
a lock while another was halfway through an unrelated file. All other files are now saved only for a process that has one thread or is exiting, and never by
SQLite's locks. The writes of children and those under a shared lock stay out too. A release arrives after its close has returned, so it skips a file that was written since.

Cost: an unlock by a single-threaded process publishes any file that it has written under that lock, also an unfinished one. A process with
several threads gets that [only for its main thread](unlock-by-threads-saves-no-other-file.md).
