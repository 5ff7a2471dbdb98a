# `status` listed no problem after the three substitutes that held a block had left

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestBlockOnAbsentSubstitutesIsReported` in internal/replication

The block's bucket had three complete members, none of which had heard of it. Only `fsck` found the loss. The members of a recreated bucket could leave the same way.

The peer that verifies recreated buckets now also checks the retained versions when a peer leaves and three or more are absent. `status` reports a missing block until a later check finds it, or the loss
is accepted. Recording each substitute in the ring before it acknowledges was rejected: every hedged write would need a commit.

Cost: the report comes a grace period and one check late, and later still during the pause between checks, which keeps them to 4% of the time unless one takes over 15 minutes. It ends if the checking peer stops,
until the next one has checked.
