# `publish` recreated a fetched file that a colleague had deleted, once `export` had refreshed the copy

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/publish_keeps_a_deletion_after_a_get_and_an_export`, `TestScenarios/workflows/publish_keeps_a_deletion_after_nine_exports`, `TestScenarios/workflows/publish_keeps_a_deletion_after_the_first_export_has_expired`, `TestScenarios/workflows/publish_adds_a_local_file_after_many_exports`, `TestScenarios/workflows/publish_adds_an_older_local_file_after_an_expired_export`, `TestScenarios/workflows/publish_keeps_a_deletion_after_exports_of_a_renamed_directory`, `TestScenarios/expired_exports/publish_keeps_a_deletion_after_a_copy_of_an_expired_export`, `TestScenarios/expired_exports/publish_keeps_a_deletion_after_a_chmod_of_an_expired_export`

It took one export after a `get`, nine after an export, or one after the first export's tree had expired.

An export moved the base of all local names, also of those that it lacked. [Their origin](transfer-recreates-deleted-file.md) was then known only from the trees of the last eight exports.

An export now records each local name that it lacks and that was fetched: by its own base, or by the tree of the previous export. If that has expired, or the directory had another path in it, the earlier of the modification and change times decides, with a Bloom filter of the exported names, but only in a directory that had no
file of the user's own then. Otherwise a local file that was never published would be refused for good. The first version took the modification time, and a second tester (a model) found that it refused an old file that was moved in.
The second took the change time, and a third found that `cp -a` and `chmod -R` then let the deleted file return.

Cost: one listing of a past directory where the copy has names that the tree lacks, and 8 bytes in the record for each deleted one, and 128 for the filter. An earlier peer ignores them.
The filter takes an old file that was moved in for a fetched one in 3% of the cases at 100 names, and in 74% at 1,000, by calculation. That publish needs `--base`.
