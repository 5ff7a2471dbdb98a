# Blocks that a leaving member had missed were not archived, and `status` did not count them

- **Status:** fixed
- **Rank:** 3
- **Found by:** a developer (a model), in one of 1,513 seeds of the simulation
- **Test:** `TestBlocksThatALeavingMemberLacksAreArchived` in internal/archive

A peer with a full disk had missed blocks, and was being replaced. Five minutes later one block had four whole copies and none of its six fragments, and its bucket counted no unarchived bytes.

A leaving member no longer catches up, but could still be its bucket's encoder, and an encoder archives only what it stores. It stays until its replacement is complete and continuous, which can take hours in a drain.
In that run it stayed for good: the bucket was unverified, and the simulator does not run the check that verifies such buckets.

The encoder is now a complete member that stays. A leaving one encodes only if there is no other.

Cost: a member of an earlier release still leaves the encoding to a leaving one, so during a rolling upgrade a drained peer's buckets may wait for their fragments until it has left them.
