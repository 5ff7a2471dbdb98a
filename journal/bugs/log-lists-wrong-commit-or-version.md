# `log` gave a commit index that restored another version, and past retention a version of another name

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/logged_index_restores_that_version_after_directory_swaps`, `TestScenarios/interleavings/log_past_retention_lists_no_version_of_another_name`

A version that arrived with its directory kept the commit of its save if the directory's name had been unused just before. And two retained versions of a directory
were taken as consecutive, so a name seemed to last across the pruned ones between.

A row now has the commit that gave the directory its name. The last version under a name is listed only if a retained tree has it there. Cost: one ring read for each file that has left the path.
