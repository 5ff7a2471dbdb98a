# In a process with several threads, a lock ended before its writes to another file were saved

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/guarded_files/unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread`, the cases of `TestScenarios/lock_threads`, `TestEndOfALock` in test/posix, `TestUnlockSavesOnlyTheFilesThatNoOtherTaskContinues` in internal/openfile

The process locked `counter.lock`, wrote `counter`, and unlocked without closing or syncing it. The next holder on another workstation read the old value, and the later of the two saves got `ESTALE`.

Such a process's other files were left out, because [saving all of them](lock-ends-before-guarded-writes.md) had published torn versions: another thread was halfway through an unrelated file.

The releasing thread's writes are now saved, as those of a process with one thread are. For those of other threads, and for all in Go, which is recognized by its handler for `SIGURG`, the release
waits (internal/openfile/unlock_threads.go): an unrelated task goes on to write, sync or close its file, and the releasing task cannot. A file that stays unused for 1 s is saved. That time passes five times
slower while a thread runs, and not at all while the process is stopped or a thread is blocked on that file; after 10 s of that the file is left out.

What another thread began before the lock, or outside Go with `O_TRUNC`, is left out too. A worker that has finished such a file for the holder and one that pauses in an unrelated file send the same requests, and saving
the second would replace a whole version by a part of one. Keeping the lock until that file is closed was rejected: a descriptor may stay open for hours.

The first version left out such rewrites in Go too, where a goroutine that slept before its unlock had changed threads, and a counter lost updates. An independent tester (a model) found three more faults in it, all fixed: the mark that saves a second
wait overrode the exclusions, a non-blocking lock was refused while a closed one waited, and only a file's last writer counted.

Cost: the first such release for each descriptor takes 1 to 5 s. An unrelated change in place, or any in Go, is published unfinished if it begins under the lock and then pauses that long,
also if it only waits for a mutex of the releaser. So is a file of another task that a pool has run on the releasing thread, as with the tasks of a process with one thread. Each sends the same requests as a guarded write, and the
lost update was taken to be worse than an extra version that the file's close replaces.
