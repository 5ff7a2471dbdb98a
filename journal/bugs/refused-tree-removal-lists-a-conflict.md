# A removal of a tree that a checkout refused listed the intact file in `conflicts`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/tree_removal_that_a_checkout_refuses_lists_no_conflict`

A removal through a directory's descriptor lists a version that its caller has not read. `Table.unlink` does so before the removal commits, so that no removed version goes unlisted, and the entry stayed if the removal was refused.

It now drafts the removal first, as `rename` and `link` do, and lists nothing if that is refused. A checkout or a save between that draft and the commit can still leave an entry, which loses nothing.

Cost: one more read for each unread file of a removed tree.
