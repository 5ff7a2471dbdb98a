# Three storage tests check looser bounds than they once did

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestFullPeersStopCopying` in internal/replication, `TestModelPredictsRepair` in test/churn, the purge tests in test/control

`TestFullPeersStopCopying` waits 20 minutes instead of 5. Rebalancing pauses for up to 12.5 minutes, so 5 were too few; the test still bounds all copied bytes, and requires that copying stops.

The calibration accepts 0.9 to 1.5 times the predicted bytes, because the model omits rebalancing. The purge test omits the disk cache on a nearly full disk, where that cache stores nothing. The deleted profile test measured a mechanism that
went with it.

These were reviewed by reading and left as they are. The full-disk test is [strict again](no-space-during-compaction.md).
