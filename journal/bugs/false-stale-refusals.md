# A process could never again save a name that had become a symlink, and `fileinput` got a false conflict

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/save_after_a_reload_through_a_new_symlink`, `TestUncertainOverwriteIsListed/backup_that_is_read` in test/posix, `TestEditors` in test/applications

**How it showed.** Each save by rename got `ESTALE`, however often the process read the name. A program that moved a file aside, read it there and created it again was
listed as having overwritten it.

**Cause.** Only an open of a regular file renewed a base, and only under the same name.

**Fix.** A base does not refuse the replacement of a symlink or special file; a colleague's symlink is listed. A version that was moved aside is not listed if the process has
read all of it under any name. A shell that sources a file, runs `sed -i` and overwrites it was accepted already.

**Cost.** None.
