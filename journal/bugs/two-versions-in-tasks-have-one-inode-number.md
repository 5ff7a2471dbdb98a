# `diff -r` found no difference between the trees of two tasks of one user, which it reached through `/proc/PID/root`

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestDiffComparesTwoViews`, `TestVersionsOfAFileInOverlappingTasksAreDifferentFiles` and `TestOverlappingTasksKeepTheirInodeNumbersThroughAReload` in test/tasks

A user's views share a file system (journal/shared-views.md), so they have one device, and each file and directory had the inode number of the live mount.
`diff` skips a pair that agrees in those, and in size, mode, owner and the seconds of their times. A save in place changes none of that in a directory, so
`diff -r` exited with 0. With d4a30f0 it found the difference. No release had the bug.

It took one process that reaches two views: through `/proc/PID/root`, or by a descriptor that a nested `run --at` inherits.

| Option | Result |
|---|---|
| Each view has its own numbers for directories, as under `.pumalo/at` | Built first, and `diff -r` was right. But `pumalo run` compares the number of its working directory in the live mount with that in the view, and refused to start. It also left two versions of a file with one number |
| A hash of the version for every file | Not built. Programs that store inode numbers, such as `git`, would see every file as changed in a task |
| A file system for each view again | Not built. Eight tasks would keep eight copies of a texture |
| A table of the version that has each live number | Not built. It has no bound, and the keeper would have to hold it |
| **The live number wherever it names one content** | Chosen |

The first view of a file system has the live numbers. Once there is a second, the first one's commit index becomes the *base index*. A file that was
committed after it has a hash of its version, and a later view's directories have the view's number in bits 56 to 61, which `pumalo run` ignores.

| Cost | |
|---|---|
| `git` in a task that overlaps another, or follows such a pair | It reads again the files that were saved since the base index |
| A task with `--at` before the base index | It gets a new file system, and shares no pages with the running tasks. Later tasks can join it |
| The `pumalo run` of an earlier release | Its request does not accept such numbers, so it gets a first view, and shares pages only with tasks at its commit index or with later commands. Tried both ways with 62e90e5 |
