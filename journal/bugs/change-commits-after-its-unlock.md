# A change that had failed with an unknown outcome could commit inside the next holder's lock

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestChangeWithAnUnknownOutcomeDoesNotCommitAfterItsUnlock` in internal/namespace

A create under a lock timed out, its process unlocked, and the create then committed.

The transaction checked only the lock session, which outlasts an unlock. A directory's batch also went on after its caller had returned.

The session counts unknown outcomes, and is renewed before the next change of any lock. That changes the revision that the transaction checks, and
tells the ring that a forwarded request is released. A batch drops a locked operation whose caller has returned. Ending the session, the option
that file-locks.md considered, would end every other lock of the peer.

Cost: one commit after each such failure.
