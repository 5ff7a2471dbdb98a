# An owner cannot read their old versions after a colleague's private file has taken the name

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/owner_restores_a_file_whose_private_replacement_was_deleted`, `TestScenarios/purges/owner_restores_a_file_whose_replacement_is_in_a_private_trash`, `TestScenarios/purges/owner_reads_a_deleted_version_after_a_private_file_reuses_its_name`

A regression of 8632a06: `evaluateEntry` applies the replacement's permissions to the owner of the past version too.
