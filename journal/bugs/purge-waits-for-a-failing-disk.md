# `purge` never returned while one peer's disk failed its writes

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestErasureDoesNotWaitForAFailingDisk` in internal/gc

A purge hung for 147 s, until it was killed, while every sync of one peer failed. That peer had swept, and then retried the rewrite of its segments without end. The command waited for it with no timeout.

A peer that has rewritten no segment for a minute now reports that, and the result counts it in `failed_peer_count`. Its erasure continues, and ends when the disk works again. A fixed timeout was not used, because a large store needs hours.

Cost: the command takes up to two minutes with such a peer.
