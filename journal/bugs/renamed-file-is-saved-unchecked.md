# A program that had read a file under an earlier name replaced a colleague's later save, unrefused and unlisted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/stale_names/stale_save_of_a_file_that_its_reader_renamed_is_refused`, `TestScenarios/stale_names/stale_save_of_a_file_that_a_colleague_renamed_is_refused`

An editor read a file and renamed it, or someone else did. A colleague saved it under the new name, and the editor's save then succeeded.

The check used only the base of the name, and the process had never read the new one. A name without a base now takes that of its file: when the process renames the file, opens it for writing, or renames a file that it has just saved onto it.
A first version applied that to every rename, which by reading would have refused a reader's second rotation of a log. Logs are left out, and `reader_rotates_a_log_that_a_colleague_appends_to` guards that.

If someone else both renames the file and replaces it by another, the process has read neither the name nor the file, and [saves as `cp` does](save-without-a-read-is-unchecked.md).
Cost: a program that reads back its temporary file before the rename counts as a reader of the target, so its next save there can get `ESTALE`.
