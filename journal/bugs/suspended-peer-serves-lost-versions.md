# A peer that was suspended during a ring restore kept serving lost versions, and hid later saves

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/peer_that_was_suspended_during_a_restore_reads_later_saves`, `TestClientThatKnewTheOldRingDoesNotUseTheRestoredOne` in internal/ring

Its mount read a lost version while `pumalo get` on the same peer read the new one.

The ring client followed the new ring and told nobody. The open-file table, the kernel and the cache of past pointers all assume that versions only advance.

A peer's client that has observed a commit now closes when it meets a ring that a restore formed. The peer stops in order and executes itself again, with the same
process ID. Dropping each cache in place was rejected, because one that is missed gives a wrong answer.

Cost: open files on that peer fail as after any restart, which the procedure asks for anyway.
