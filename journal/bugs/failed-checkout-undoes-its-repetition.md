# A checkout that had timed out deleted the one that its repetition had acknowledged

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestFailedCheckoutUndoesOnlyWhatNoOtherHasAcknowledged` in internal/checkout

A peer stalled after the commit of a checkout, and the user repeated the command on another peer, with exit code 0. When the first peer resumed, the path was no longer checked out.

A checkout that fails after its commit undoes it, and did so by the user ID alone. It now undoes only a record with its own time. A repetition keeps that time, so its last step marks the record, and fails if the record is gone.

Cost: the first repetition of a checkout takes one more commit, and a checkout that is ended while it runs exits with code 3. A peer of 0.3.0 neither sets nor heeds the mark.
