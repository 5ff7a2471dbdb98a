# A restore of fewer than 25,000 changes took two transactions

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/restore_of_14000_files_in_separate_directories_is_one_transaction`

It counted the directories that only led to a change. It now counts changes, within the limit of 90,000 entries of one transaction.
