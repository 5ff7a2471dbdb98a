# Without a ring majority, a member that lacks the last commits lists the snapshots as they were, and resolves a reused name to its earlier tree

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lagging_snapshots/lagging_minority_does_not_resolve_a_recreated_snapshot_to_its_old_tree`

A snapshot was deleted and created again while one member was down, and only that member runs afterwards. A peer that [has not seen the change](lagging-minority-shows-deleted-snapshot.md) reads the earlier tree, with exit code 0.

Snapshots are promised to be readable and listed from one member, even a rebooted one. Take a second run in which the missed commits changed no snapshot. That peer and that member have the same state in both runs,
and only they need be reachable. So they give the same answer, and the promise requires the old snapshot in the second run. Only a name that is never reused, or an `@INDEX`, is unambiguous.

That excludes only a fix in the reader. An independent tester (a model) pointed out that refusing a name's reuse until every member has applied its deletion would prevent the wrong tree, though not the outdated list. That was not attempted, for lack of time.
