# A stale save by unlink, backup rename or an unread open overwrote a colleague's and was only listed, and vim left the file empty

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/stale_save_by_unlink_and_create_is_refused`, `TestScenarios/caveats/stale_save_by_backup_rename_is_refused`, `TestScenarios/caveats/stale_save_after_an_open_without_a_read_is_refused`, `TestScenarios/mappings/read_write_openers_that_never_read_can_rewrite_a_file_in_turn`, `TestScenarios/mappings/reload_after_a_refused_rename_gives_no_conflict`, `TestEditorsSaveAfterAnotherChange` in test/applications

**How it showed.** The colleague's version was replaced, and appeared in `conflicts`. vim without backups removed the file after its refused open, created it again and gave up.

**Cause.** Only a scene's removal was checked, and any open of the newer version counted as a possible reload.

**Fix.** Unlinking or renaming away a file that someone else has saved since the process read it is refused. Logs, empty files, SQLite's side files under its lock, and a name
that the process has removed before are exempt, because programs remove those without reading them; their reuse is listed. A version that was opened and not read at all
makes a truncating save or a rename stale. Emacs answers a refused rename by copying the file to another disk, which would count as a reload, so an overwrite
in place within 5 s of that refusal is listed, also if the program has merged.

Refusing every write after an unread open was rejected: workers that only write their tiles through `r+` would fail for ever. So did, in the first
version of this fix, a status writer that only ever opens its file read-write; its rewrite is now listed. What is still only listed is in
[read-is-taken-for-a-reload](read-is-taken-for-a-reload.md) and [uncertain-stale-save-is-not-refused](uncertain-stale-save-is-not-refused.md).

**Cost.** A process that has read a file must read it again before it can remove a colleague's newer version. [`shutil.rmtree` is exempt](reader-cannot-remove-a-file.md). A new process, such as `rm`, always can.
