# A program that had read a file under an earlier name replaced a colleague's later save, unrefused and unlisted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/stale_names/stale_save_of_a_file_that_its_reader_renamed_is_refused`, `TestScenarios/stale_names/stale_save_of_a_file_that_a_colleague_renamed_is_refused`

An editor read a file and renamed it, or someone else did. A colleague saved it under the new name, and the editor's save then succeeded.

The check used only the base of the name, and the process had never read the new one. A save now gives a name without a base that of its file, or of the file that the process has moved there.
A save is an open for writing, or the rename of a file that the process has just written and never read.

**Failed attempt.** The new name got the base at the rename. An independent tester (a model) showed that Blender and Emacs then could not replace their backups after a colleague's save, because no program reads its backup.
The cases of `TestScenarios/stale_names` that save in turns guard against that.

If someone else both renames the file and replaces it by another, the process has read neither the name nor the file, and [saves as `cp` does](save-without-a-read-is-unchecked.md). Cost: one more table entry for each rename of a file that was read, and a process that once made a backup by rename must read it before it copies over a colleague's backup there.
