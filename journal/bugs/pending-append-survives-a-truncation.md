# An append of the last second can survive a later truncation, while a third process has the file open with `O_TRUNC`

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/local_writers/append_does_not_survive_a_later_truncation`

On one workstation, an append, `: >file` and another append leave both records. With an `fsync` after the first append the result is right.

Beside the other truncating descriptor, the truncation goes through another inode, and commits only that one's pending appends first. The earlier append then commits after it.
`truncateAtOpen` should settle the appends of the file's other inodes, as `Handle.append` does. No fix was tried.
