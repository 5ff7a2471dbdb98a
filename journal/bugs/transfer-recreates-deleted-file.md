# `import --overwrite` recreated deleted files at its second run or in a replaced directory, and `publish` a purged one

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfers/second_import_keeps_a_deletion`, `TestScenarios/transfers/import_keeps_a_recreated_directory_empty`, `TestScenarios/transfers/publish_does_not_recreate_a_purged_file`

The check looked at the last own commit only, excused every import into a replaced directory, and could not see a purged file in the fetched tree.

It now looks at all own commits and at the entry of a purged file, and excuses only a directory that an import has not finished. Cost: up to 128 lookups for each new name.
