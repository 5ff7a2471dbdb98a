# A move, append, lock or publish starved beside busy writers

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/move_out_of_a_busy_directory`, `TestScenarios/commits/append_from_a_workstation_10_ms_from_the_ring`, `TestScenarios/commits/shared_lock_from_a_workstation_10_ms_from_the_ring`, `TestSlowWriterCommitsBesideFastOnes` and `TestAbandonedReservationEnds` in internal/ring

A workstation 10 ms further from the ring got `EIO` after 30 s from its first append to a busy file, or shared lock on it. Moves out of a busy directory took 20 s.

Every change is a compare-and-swap with retries, so the writer with the longest time from read to commit loses each race. Only changes of one directory had a batcher.

A change that has conflicted twice over 100 ms now sends its age. If it conflicts again, the leader reserves the contested pointers and records, and younger batches
that write them wait for its next attempt. The reservation ends with that attempt, when the change gives up, or after 0.5 to 5 s. It is not replicated and decides
no outcome, and nodes of an earlier release ignore it.

Forwarding to a batcher would have needed a protocol each for appends, locks, moves and publishes. Letting the leader infer starvation was rejected: it cannot tell a
retry from a peer that has turned to the batcher, and would stall the directory for it.

Cost: while a reservation lasts, the transactions that share a batch with a waiting one wait too. A publish whose attempt takes over 5 s [can still lose](long-publish-starves.md).
