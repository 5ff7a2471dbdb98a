# A save in place succeeded, and went into the backup that a colleague's save had just made

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/replaced_names/close_is_stale_after_a_save_with_a_backup_rename`, `TestScenarios/replaced_names/close_is_stale_after_a_linked_file_was_replaced`, `TestScenarios/replaced_names/save_follows_a_file_that_was_moved_or_rotated`

Two editors had read one scene. One was saving in place while the other renamed the scene to `.blend1` and renamed a new file in. Both succeeded, the first one's bytes were in the backup, and `conflicts` was empty. With a second hard link they overwrote that name.

A commit checked only the file's identity, which was alive and had the expected content.

If the file has a newer version than at the open, a save of the whole file or of a scene now looks up the name that it opened. It is stale if the opener had read this file there, and someone else has put other content there.
A file that was only moved, or rotated to leave an empty one, is still saved. So is the output of a process that never read the name, unless it is a scene. A `close` that commits between the colleague's two renames sees a plain move.

Cost: one lookup for such a save, only after a change of the file since its open.
