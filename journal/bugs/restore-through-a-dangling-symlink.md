# `restore` through a symlink whose directory was deleted created a symlink loop, or a private directory

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/restore_through_a_symlink_recreates_its_deleted_directory`, `TestScenarios/workflows/restore_through_a_symlink_recreates_the_parent_as_it_was`, `TestScenarios/workflows/restore_through_a_symlink_recreates_several_directories`, `TestScenarios/workflows/restore_refuses_a_dangling_symlink_that_replaced_the_directory`

With `latest -> v1` and after `rm -r v1`, `restore latest/` reported success and made `v1 -> v1`. `restore latest/scene` recreated v1 as 0700, and `log` and `diff` did not find the files.

The history took a dangling symlink for a plain name, while the commit followed it.

A path now continues with the text of such a symlink's target, and the restore uses that path throughout. No cost.
