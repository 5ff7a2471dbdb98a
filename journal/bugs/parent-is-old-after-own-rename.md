# `..` leads to the old parent if a program renames its working directory just after another workstation moved it

- **Status:** open
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestScenarios/plain_use/parent_after_a_remote_move_and_its_own_rename`

A removal through that path then deletes in the wrong directory. It is what remains of [the parent of a moved directory](parent-of-a-moved-directory-is-old.md).
The probable cause is that `finishLookup` in internal/mount takes the thread's next GETATTR of the replaced inode as proof that the kernel has moved the entry. No fix was tried.
