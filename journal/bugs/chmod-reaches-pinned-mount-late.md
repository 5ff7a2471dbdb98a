# A `chmod` reached the files of a pinned mount 30 s late

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/chmod_reaches_a_pinned_mount`

The kernel kept a file's entry for 30 s. It now keeps it for 1 s, like a directory's. Cost: a lookup, and a ring read, for each file that is used after a second. That is the likely cause of slower repeated loads of a pinned mount.

A running task's files never time out, and [were fixed later](chmod-reaches-a-task-late.md).
