# A save that was refused after a purge was not listed, if its file had been replaced by one that the purge kept

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_a_later_refusal_of_a_file_that_was_saved_by_rename_and_moved_out`, `TestScenarios/purges/purge_of_a_backup_keeps_a_later_refusal_of_its_file`, `TestScenarios/purges/later_refusal_survives_a_repeated_purge_and_goes_with_the_successor`, `TestScenarios/purges/later_refusal_follows_the_successors_of_two_purges`, `TestScenarios/purges/later_refusal_of_an_append_has_the_appended_bytes`, `TestScenarios/purges/later_refusal_has_the_written_bytes_and_no_purged_block`, `TestScenarios/purges/purge_keeps_the_conflict_of_a_file_that_was_saved_from_another_directory_and_moved_out`

An editor has unsaved writes to junk/f. A colleague saves it by rename and moves it to shot/f, and root purges /junk. The editor's `close` got `ESTALE`, and `conflicts` did not have the bytes. Had it come before the purge, the conflict would have [stayed](purge-removes-conflicts-of-kept-files.md).
The purge of a backup such as `f~` did the same.

The editor's file was only ever in /junk, so the purge covers it, and destroys the history that leads to its successor.

A purge now records the kept successor of each covered file, before its tombstones. Asking the peers for their open files would have missed absent peers and spooled saves.
A refusal of such a file is listed, and goes with the successor in later purges. The blocks that it shares with the purged version are erased, so the peer copies the written ranges into
new content, with holes for the rest. That also keeps the purged bytes from returning. A save that was in the spool is listed whole, and a write through a mapping with its whole page: the kernel does not say which bytes changed, and dropping the page would lose the work.

The search for a successor had a related gap: it rejected every older file from outside, and so a temporary file from another directory. Such a file now counts once it has moved out again. Counting a hard link too failed an existing test, because the purge's own removal of the link looks like a move.

Cost: 40 bytes in the ring, for good, for each name of a purged file that has a kept successor; earlier releases ignore the record. One more erasure for each such refusal.
The conflict is listed without content if the program copied from the purged file itself with `copy_file_range`, or if its writes need erased blocks and the ring is unavailable at the `close`.
