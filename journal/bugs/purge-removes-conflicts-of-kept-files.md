# A purge of a directory can destroy the refused saves of files that it keeps

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_whose_backup_moved_in`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_whose_history_it_keeps`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_that_was_saved_by_rename_and_moved_out`

The refused bytes may be the only copy of that work, and the plan shows only their count. It takes a file whose backup, or which itself, moved into the purged directory, or one that was saved by rename and moved out.

`locateIdentity` in internal/purge/conflicts.go goes by the last path of an identity that the plan has kept, and `addConflicts` does not follow a save by rename. The first fix made conflicts follow renames, and missed these.

Not tried yet: spare a conflict whose winner or base the plan keeps.
