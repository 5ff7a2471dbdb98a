# A checkout blocked a private subdirectory, and files whose link had been removed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/checkout_does_not_block_a_private_subdirectory`, `TestScenarios/permissions/checkout_releases_a_file_whose_link_was_removed`

Only the top directory's permissions were checked, and a linked file stayed listed for good. A checkout is now refused if it contains a directory that the user cannot enter, and holds a file only
while that has a name inside. Cost: a second walk over the directories.
