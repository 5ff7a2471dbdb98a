# Once history had expired, `log` of a replaced directory listed a version that its successor had under another name

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestLogOfAReplacedDirectoryListsNoVersionFromAnotherPathAfterExpiry` in test/history

Snapshots kept trees from before and after `mv shot shot.old; mv shot.new shot`. The version that the rename gave `shot.new` had expired, so the log took the snapshot's earlier one for it, and listed that out of order.

If the commit that changed the name has expired, and a retained tree has that earlier version while the path named something else, the log now omits it. Cost: up to two more queries for such a change.
