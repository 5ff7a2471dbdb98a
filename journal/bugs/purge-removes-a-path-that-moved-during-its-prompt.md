# A purge of a file also removed a name and a save that the file had received during the prompt

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt`, `TestScenarios/purges/purge_keeps_a_file_that_moved_out_and_back_during_its_prompt`, `TestScenarios/purges/purge_removes_a_linked_file_that_was_renamed_since_a_snapshot`, `TestPurgeOfAFileRemovesNoPathThatItReceivedAfterThePlan` in test/control

`purge /junk/f --accept-data-loss` showed only that path. If the file was moved to shot/final and saved before the answer, that path and save were destroyed too.

[The first fix](purge-exceeds-or-abandons-its-plan.md) compared identities, and not the names that are removed.

The purge now exits with 3 if a file has a path outside the purged one that the confirmed plan did not have, now or in any version since. A rename of its directory counts too.

The first attempt looked at the last path of each deleted file instead. A second tester (a model) found that it missed a file that moved back, and took a snapshot's path for a new one after the purge's own removal of a hard link.

Cost: a path search for each version that was committed since the plan.
