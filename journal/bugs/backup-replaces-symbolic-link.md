# `ring backup` to a symbolic link replaced the link, and left its target outdated

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestBackupFollowsSymbolicLinksAndKeepsOtherFiles` in test/operations

The check for an earlier backup followed the link, and the rename did not. The command now writes to the link's target, also one that does not exist yet.

The same check let it replace a file that it could not open, and another cluster's backup. It refuses both. No cost.
