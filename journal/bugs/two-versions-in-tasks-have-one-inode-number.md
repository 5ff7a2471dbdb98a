# `diff -r` can find no difference between the trees of two tasks of one user, which it reaches through `/proc/PID/root`

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestDiffComparesTwoViews` in test/tasks, an expected failure

A user's views [share a file system](../shared-views.md), so they have one device, and each file and directory has the inode number of the live mount.
`diff` skips a pair that agrees in those, and in size, mode, owner and the seconds of their times. A save in place changes none of that in a directory, so
`diff -r` exits with 0. With d4a30f0 it found the difference.

It takes one process that reaches two views: through `/proc/PID/root`, or by a descriptor that a nested `run --at` inherits. To compare two trees, use `pumalo diff` or `.pumalo/at`.

| Option | Result |
|---|---|
| Each view has its own numbers for directories, as under `.pumalo/at` | Built, and `diff -r` was right. But `pumalo run` compares the number of its working directory in the live mount with that in the view, and refused to start. Released commands would do so with a new peer, so the request must first state that the caller accepts such numbers |
| A hash of the version for files | Not built. Programs that store inode numbers, such as `git`, would see every file as changed in a task |
