# A purge destroyed the conflicts of files that had moved out, and left those of a renamed directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/purge_spares_the_conflict_of_a_file_that_moved_out`, `TestScenarios/permissions/purge_removes_the_conflicts_of_a_renamed_directory`, `TestRepeatedPurgeSparesTheConflictOfAFileThatMovedOut` in test/control

A conflict was matched by the path that it had when it was listed. The plan now finds its file, from the winner or the base, or else the closest directory on its path in
the tree of that time, and asks where that is now. Recording identities instead would have missed the existing conflicts. Cost: a path search for each conflict's file or directory.
