# A removal of a tree that a checkout refuses can list the intact file in `conflicts`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/tree_removal_that_a_checkout_refuses_lists_no_conflict`

A removal through a directory's descriptor lists a version that its caller has not read. `Table.unlink` does so before the removal commits, so that no removed version goes unlisted, and the entry stays if the removal is refused. Nothing is lost.

No fix was tried. The entry could commit in the removal's transaction.
