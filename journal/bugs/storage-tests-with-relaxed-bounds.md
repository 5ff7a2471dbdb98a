# Three storage tests checked looser bounds than they once did

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPurgeErasesEveryCopyAndKeepsEverythingElse` in test/control, `TestFullPeersStopCopying` in internal/replication, `TestModelPredictsRepair` in test/churn

The purge test omitted the disk cache on a nearly full host, where that cache stores nothing. Its cluster now has a file system of its own, and the cache is always checked.

`TestOneWorkstationThatLeavesIsReplacedDespiteAlwaysOnCopies` has its 2 minutes again. A substitute learned of its bucket's recruit only by lookups that had backed off, and kept a fourth copy meanwhile. It now looks every 5 s while repair is due, and 140 runs settled within 90 s.

The other two old bounds were wrong, and stay replaced:

- `TestFullPeersStopCopying` waits 20 minutes instead of 5, because rebalancing pauses for up to 12.5 minutes. It bounds all copied bytes, and requires that copying stops.
- The calibration accepts 0.9 to 1.5 times the predicted bytes instead of 0.75 to 1.25, because the model omits rebalancing. The model's estimate of the link load includes the same factor of 1.5.

The deleted profile test measured a mechanism that went with it. The full-disk test is [strict again](no-space-during-compaction.md).
