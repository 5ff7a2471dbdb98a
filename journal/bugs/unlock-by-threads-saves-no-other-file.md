# A lock ends before the writes of a worker thread or a goroutine to another file are saved

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/unlock_saves_the_write_of_a_worker`

The process locks `counter.lock`, writes `counter`, and unlocks without closing or syncing it. The next holder on another workstation reads the old value, and the later of the two saves gets `ESTALE`.
Close or sync the file before the unlock.

The first report is fixed: if the main thread writes and unlocks, its writes are saved as those of a process with one thread are (`TestScenarios/guarded_files/unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread`, `TestEndOfALock` in
test/posix). Left out are other threads, mappings, and Go, which runs any goroutine on its main thread and is recognized by its handler for `SIGURG`. Cost: as with one thread, that also publishes an unfinished file that the main thread wrote under the lock.

| Attempt | Result |
|---|---|
| [Save every file that was written under the lock](lock-ends-before-guarded-writes.md) | Torn versions: another thread was halfway through an unrelated file |
| Save the releasing thread's writes at once, and wait to see whether the others' files stay unused for 1 s | An independent tester (a model) got torn versions from a Python pool, from a worker that waited for the releaser's mutex, and in 3 to 12 of 100 runs of a Go program. Undone; the other cases of `TestScenarios/lock_threads` guard against it |

No choice of files at the unlock is right for both. In the open test a worker has finished its write and sleeps; in `unlock_publishes_no_file_of_a_thread_that_waits_for_the_releaser` it has made half of an update and sleeps.
The peer gets the same requests from the same threads until the unlock returns, and must publish the first file but not the second.

What is left to try is to return from the unlock but keep the lock in the cluster until those files are closed or synced. That helps where a close follows soon. Where the descriptor stays open, as in the test, the next holder would wait forever.
