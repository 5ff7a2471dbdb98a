# `status` forgot a block without an intact copy once its holders had restarted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/status_reports_a_corrupt_block_after_a_restart`

All three copies were quarantined and the peers restarted. `status` listed no problem, and `fsck` a missing block.

The list of quarantined blocks was only in memory. It is now a file of the block store. An entry ends when the block is stored again, when a mark shows
that it is garbage, or with `accept-loss`.

Cost: one synced file for each quarantined block.
