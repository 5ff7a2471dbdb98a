# An ordinary user's listing or `restore` of thousands of files that one commit removed takes a minute

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/owner_lists_many_removed_files_within_ten_seconds`

A regression of 8632a06: `findNextHolder` compares the whole directory for each file.
