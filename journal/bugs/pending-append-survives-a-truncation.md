# An append of the last second could survive a later truncation, while a third process had the file open

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/local_writers/append_does_not_survive_a_later_truncation`

On one workstation, an append, `: >file` and another append left both records. With an `fsync` after the first append the result was right.

Beside a reader or another truncating descriptor, the truncation goes through another inode, and committed only that one's pending appends first. The earlier append then committed after it.
Every write, truncation and allocation now commits the same user's appends on the file's other inodes first. Another user's stay pending, like another workstation's: their commit would make the save stale.

Cost: one commit up to a second earlier. In an outage, such a change waits, as it already did on the appender's own inode.
