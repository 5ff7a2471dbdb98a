# A holder that was paused, or on the other side of a partition, said that acknowledged versions do not exist

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/paused_holder_does_not_deny_the_saves_that_it_missed`, `TestBlockOnAbsentSubstitutesIsUnavailable` in internal/replication

`get --version` exited 5 for up to 20 of 20 versions whose holders were unreachable.

One continuous member's denial was taken as proof, although substitutes can take saves without its knowledge.

A block is now nonexistent only if every enrolled peer has answered a search for it; see [lost blocks](../lost-blocks.md).

Cost: while any enrolled peer is absent, a version ID that never existed is unavailable instead of not found.
