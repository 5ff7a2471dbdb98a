# A save that is refused after a purge is not listed, if its file had been replaced by one that moved out of the purged directory

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_keeps_a_later_refusal_of_a_file_that_was_saved_by_rename_and_moved_out`

An editor has unsaved writes to junk/f. A colleague saves it by rename and moves it to shot/f, and root purges /junk. The editor's `close` gets `ESTALE`, and `conflicts` does not have the bytes. Had it come before the purge, the conflict would have [stayed](purge-removes-conflicts-of-kept-files.md).

The editor's file was only ever in /junk, so the purge covers it, and `hasPurgedSource` refuses its conflict.

A record of the successor, as for listed conflicts, was rejected on paper. The unsaved file shares the blocks that it has not rewritten with a version that the purge has erased, so its conflict could have missing blocks,
and would bring purged bytes back after a purge that did not list it. A fix would have the purge ask every peer for its open files first, and keep those with a kept successor. That was not tried.
