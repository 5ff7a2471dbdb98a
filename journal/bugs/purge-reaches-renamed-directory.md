# A purge destroyed the snapshots of a directory that had been renamed away and deleted

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/purge_spares_a_directory_that_was_renamed_away_and_deleted`, `TestDirectoryPurgeAgreesWithAModelOfPaths` in internal/purge

The plan compared paths only for directories that still existed. It now keeps whatever any retained tree has at a path outside, which is the fix of hard links into a purged directory too.
