# A purge of a file also removes a name and a save that the file received during the prompt

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt`

`purge /junk/f --accept-data-loss` shows only that path. If the file is moved to shot/final and saved before the answer, that path and save are destroyed too.

[The first fix](purge-exceeds-or-abandons-its-plan.md) compares identities in `checkConfirmed`, and not the names that are removed.

Not tried yet: refuse a removal outside the purged path that the confirmed plan did not have.
