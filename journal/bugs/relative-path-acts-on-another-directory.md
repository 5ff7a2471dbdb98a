# A relative PATH acted on another directory after a colleague had renamed the working directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/relative_rm_stays_in_the_renamed_working_directory`, `TestScenarios/commands/task_in_a_renamed_working_directory_is_pinned`, `TestCommandsRefuseAnOutdatedNameOfTheirStartDirectory` in test/history

After `mv 010 010.old; mv next 010` on another workstation, `pumalo rm -r render` in the old 010 deleted the new shot's frames. A task that
started there read and wrote the live tree. `..` could not leave `.pumalo/at/WHEN` either, and named a file of the past instead.

`getcwd` and the root of a bind mount are the kernel's cached names. The commands turned them into a path from the tree's root, and `run`
ignored the failure of `getcwd`.

A command now reads the inode number of its starting directory from the kernel's cache, and sends it with every request. The peer checks it in
the same tree in which it resolves the path, and refuses a mismatch with exit code 3. One check by the command would have left a window as long as
a prompt or an upload. `run` compares the directory that it enters with the one that it left. Following the directory instead needs its whole
identity, which only a call into the mount gives, and that blocks while the peer is paused.

Cost: such a command is refused until the shell changes to the directory again. A peer of 0.2.0 ignores the condition.
