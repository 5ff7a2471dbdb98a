# One bind mount of a file, or of a renamed directory, kept every task from starting

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/task_starts_beside_a_bound_file`, `TestBindMountsThatTheTreeLacksNeverShowTheLiveTree` in test/tasks

`run` required each bind mount of the tree to be a directory of the task's tree.

It now binds files too. It covers a bind mount that the tree lacks with an empty read-only directory, or with a file that cannot be opened. The kernel
refuses to mount on a file whose name it has dropped, so there the cover replaces the bind mount. A task in a user namespace may not do that, and is refused.
