# Just after a peer had started, a block that only the archive had was reported as nonexistent

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), in [seed 575 of the simulation](../simulation.md#two-failing-seeds)
- **Test:** `TestReadAfterStartWaitsForTheFragments` in internal/replication

Every whole copy was destroyed, and all peers started at one instant and formed several overlays. The reader had lost its archive plan, so it depended on the overlay to find the fragments, and found too few.
By the time of its search every peer answered and denied the block, which counted as proof. The wait for the overlays to merge applied only to an unproved absence.

A search proves nothing about fragments. A read now fails early only after an attempt at the archive that began at least 5 s after its peer's start, and repeats that attempt each second until then. With that change alone, the seed passes on the code on which it failed.

Cost: in a peer's first 5 s, reading a block that does not exist takes up to 8 s.
