# `..` led to the old parent if a program renamed its working directory just after another workstation moved it

- **Status:** fixed
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug; the symlink by an independent tester (a model)
- **Test:** `TestScenarios/plain_use/parent_after_a_remote_move_and_its_own_rename`, `TestScenarios/plain_use/parent_after_a_rename_of_two_remotely_moved_directories`, `TestScenarios/plain_use/parent_after_a_remote_move_and_a_rename_of_its_successor`

A removal through that path then deleted in the wrong directory. It is what remained of [the parent of a moved directory](parent-of-a-moved-directory-is-old.md).

The kernel moves no directory's entry during a rename between directories, and the mount's record of that entry went wrong in two ways. It took the thread's next GETATTR as
proof of the move, although that came through the working directory. And a rename moved the record of every directory that had had the name, while the kernel moves only the last.
After a refused move, the check for `..` also missed symlinks, `/proc/self/cwd` and calls such as `execve` and `truncate`.

A GETATTR is now proof only within the call that looked the name up, and otherwise the peer's own lookup gives it. The kernel repeats the refused rename, and the peer moves the entry before
that attempt takes its locks, so `getcwd` follows too. Where the move still fails, the peer walks the caller's path through the tree, with its symlinks. The last check before `ESTALE` no
longer reads the ring under the lock of renames; no delay from that had been reproduced.

Cost: such a rename lists the directory's ancestors. After a failed move, the paths of io_uring, which the peer cannot read, and a symlink to `/proc/self/cwd/..` are not checked.
