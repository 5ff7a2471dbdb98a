# `fsck` named only one of the files that contain a lost block

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/fsck_lists_every_file_that_contains_a_lost_block`

It omitted 17 of 53 unreadable files, because its walk visits a shared block once.

A second walk now reports every version that contains a missing or malformed block.

Cost: a check that finds damage reads the metadata twice.
