# In a process with several threads, a lock ends before its writes to another file are saved

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/guarded_files/unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread`

The process locks `counter.lock`, writes `counter`, and unlocks without closing or syncing it. The next holder on another workstation reads the old value, and the later of the two saves gets `ESTALE`.

[Saving every file that was written under the lock](lock-ends-before-guarded-writes.md) was tried, and published torn versions: another thread was halfway through an unrelated file.
Choosing by the writing thread was not built, because Go and thread pools run unrelated tasks on one thread, which would tear files again. Close or sync the file before the unlock.
