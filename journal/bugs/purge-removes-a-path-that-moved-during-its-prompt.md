# A purge of a file also removed a name and a save that the file had received during the prompt

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt`, `TestPurgeOfAFileRemovesNoPathThatItReceivedAfterThePlan` in test/control

`purge /junk/f --accept-data-loss` showed only that path. If the file was moved to shot/final and saved before the answer, that path and save were destroyed too.

[The first fix](purge-exceeds-or-abandons-its-plan.md) compared identities, and not the names that are removed.

The purge now exits with 3 if a file has a path outside the purged one that the confirmed plan did not have, or was deleted at such a path since. A rename of its directory counts too.

Cost: a path search for each covered file that was deleted since the plan.
