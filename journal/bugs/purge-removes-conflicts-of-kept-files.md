# A purge of a directory destroyed the refused saves of files that it kept

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_whose_backup_moved_in`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_whose_history_it_keeps`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_that_was_saved_by_rename_and_moved_out`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_that_was_saved_in_several_ways_and_moved_out`, `TestScenarios/purges/purge_keeps_a_later_refusal_of_a_file_that_moved_out`, `TestScenarios/purges/purge_of_a_renamed_backup_keeps_the_conflict_of_its_file`, `TestScenarios/purges/purge_removes_the_conflict_of_a_deleted_file_whose_name_an_older_file_took`, `TestScenarios/purges/purge_of_a_backup_keeps_the_conflict_of_a_file_that_was_saved_through_a_temporary_file`, `TestScenarios/purges/purge_lists_a_kept_conflict_and_removes_it_by_that_path`, `TestScenarios/purges/purge_removes_the_conflict_of_a_file_that_shared_only_a_temporary_name`

The refused bytes may be the only copy of that work. It took a file whose backup, or which itself, moved into the purged directory, or one that was saved by rename and moved out.

[The first fix](purge-matches-conflicts-by-old-path.md) went by the last path of the conflict's file, while the plan keeps every file that has had a path outside. It also did not follow a save by rename.

A conflict now stays if the plan keeps its base, its winner, or a file that later took their name. The purge destroys the history that shows this succession, so it records the successor in the ring.
A repeated purge then spares the conflict too, and the successor's own purge removes it. Keeping the replaced files instead would have left purged content behind.

A save that failed after the purge had the same mistake: it was not listed if the file had been opened at a purged path. That rule now applies only to a new file.

A second tester (a model) found that this fix missed the purge of a backup such as `f~`, and that it took an older file from outside for a successor, which left purged bytes in a conflict without a word.
Both are fixed, the second [only for the purge of a directory](purge-keeps-the-conflict-of-a-renamed-file.md). The plan lists each conflict that it keeps for a successor. [A later refusal](purge-drops-a-later-refusal-of-a-replaced-file.md) follows the successor too.

Cost: a ring read for each conflict, and a `conflict-successor/` record, which earlier releases ignore. An unrelated new file that reuses the name and moves out also keeps the conflict, until a purge of either path or its expiry.
