# In a task, `pumalo get` read today's file through a symlink in a `--write` directory

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/get_in_a_task_follows_a_symlink_from_a_write_directory_into_its_tree`, `TestScenarios/workflows/get_in_a_task_follows_its_own_symlink_into_its_tree`, `TestScenarios/workflows/get_in_a_task_names_its_copy_after_the_symlink`, `TestScenarios/workflows/ls_in_a_task_follows_a_symlink_into_its_tree`

`cat` read the task's version at the same path. The command chose the tree by the text of the path.

In a task it now resolves the symlinks of such a path first, and reads the result, since the task's tree may lack the symlink.
A second tester (a model) found that the first version named the copy after the symlink's target, which overwrote another local file, and missed `ls`. Both are fixed.

Cost: one `readlink` for each component.
