# A peer that missed a sweep handed its garbage back, and the recipients could not be drained

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/drain_after_a_peer_missed_a_sweep`, `TestScenarios/operations/drain_finishes_after_a_peer_has_missed_a_collection`

An empty tree took 26 MiB again, and the second drain waited for the next cycle.

The members accepted whatever was handed over. A hand-over skipped the blocks that the peer's own mark called garbage, but did not delete them.

A hand-over now asks the members which blocks their marks prove to be garbage, and deletes those and its own. A mark also covers the member's buckets that had no old block, or the next
cycle would have dropped the proof.

Cost: one more request for each batch of a hand-over.
