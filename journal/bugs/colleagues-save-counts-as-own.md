# A colleague's save counted as the user's own, and `import --overwrite` reverted it

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/save_in_the_same_commit_as_a_put_is_kept`, `TestScenarios/commands/repeated_import_keeps_a_later_save_of_a_hard_link`

The local record listed own saves by commit index. A `put` shares its commit with other users' changes to the directory, and a commit that replaces
one name of a hard link gives the other names a version too.

A `put` now records its name and inode. The commit of a publish or import counts only for files whose content it wrote. The record has new optional fields.
