# Blocking shared locks starved a waiting writer

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/blocking_reader_waits_behind_a_queued_writer`

Beside three loops of `flock -s lock sleep 0.3`, `flock -x -w 4` timed out.

A blocking call begins with an attempt that cannot wait, and such a request passes every blocked waiter. So a reader joined the queue only behind a holder of an exclusive lock.

That attempt now yields to waiters as a queued request does. It uses the records that the peer has read last, which it reads again after each of its unlocks.

An independent tester (a model) showed that nested calls of `flock -s` then stalled for 10 to 15 s. A process that holds a lock on the file, or whose ancestor does, now passes the waiters as before.

Cost: the threads of one process can still starve a writer with overlapping shared locks.
