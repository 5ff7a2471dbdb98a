# A program with threads that unlocked and then closed its file lost the race with the next holder on another workstation

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/next_holder_reads_a_workers_file_that_is_closed_after_the_unlock` and the two cases after it, `TestRetainedLockExcludesOnlyOtherPeers` in internal/filelock

A Go program locked `counter.lock`, rewrote `counter`, unlocked, and ran its deferred `Close`. On two workstations, 11 to 28 of 200 increments failed with `ESTALE`, because the next holder had read the old value.

The unlock [cannot publish another thread's writes](unlock-by-threads-saves-no-other-file.md), and the lock passed on before the close had saved them.

The unlock still returns at once, but the peer now retains its exclusive ranges in the ring (internal/openfile/retention.go). It does so for each file whose first unsaved write came under that lock, until the file is saved or written
again, or 2 s pass without the start of a save. Nothing is published by this. The retained lock has an owner of its own, which never waits, so it causes no `EDEADLK`. Local requests ignore it, because they share the pages, but not a remote waiter that came first.
All 200 increments succeeded in each of four runs.

An independent tester (a model) showed two gaps on one workstation. A second rewrite with `O_TRUNC` gets other pages, so three increments gave 2, with no error. Other local processes' locks now wait for such a rewrite too
(`local_holders_lose_no_rewrite_that_is_closed_after_the_unlock`). And the write of a second `lockf` holder ended the first one's retention; it now begins its own. A process does not wait for itself, because its close may follow its next lock.

Cost: a file that an unrelated thread begins under the lock delays other workstations once, and other local processes if it replaces the file, by up to 2 s, and their non-blocking calls get `EAGAIN` meanwhile. Two Go programs on two mounts took turns for 5 s, each holding the lock for 2 ms.
These are single runs on a busy machine, where runs of one build differed by 30%:

| Another goroutine | Locks of each before | After | Longest wait after |
|---|---|---|---|
| None | 232 | 271 | 40 ms |
| Appends to a log | 154 | 159 | 49 ms |
| Writes one output every 20 ms | 270 | 229 | 39 ms |
| Writes such a file every 200 ms | 262 | 239 | 56 ms |
| Begins a file every second, and pauses after its header | 293 | 151 | 1.0 s |
