# A purge removed what its prompt had not shown, and a refused one had already deleted files

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/purge_removes_only_what_was_confirmed`, `TestScenarios/permissions/purge_refused_by_a_checkout_deletes_nothing`, `TestPurgeRemovesNothingThatMovedInAfterItsPlan` in test/control

The command sent only the path, and the peer planned again. It then removed names in transactions of 2,048, of which a later one could meet a checkout.

The command now sends the commit index of its plan. The peer repeats that plan, and refuses to remove more, except for files that were created at the path since. It drafts all
transactions before it commits the first. A failure after that exits with 1, and says that names were removed. Cost: one more plan.
