# On one workstation, appends were reordered, and a process did not see its own write by path

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/local_appends_keep_their_order_after_a_truncation_beside_a_reader`, `TestScenarios/job_outputs/lock_holder_reads_its_own_write_beside_a_later_opener`, `TestAppendsThroughAnOlderFileAreVisibleAndKeepTheirOrder` in internal/openfile

After `: > file` beside a reader, a logger's appends were missing by path for a second, and later appends were stored before them. A lock holder's write was missing by path if another process had opened the newer version first.

Each open version has its own kernel inode, view and append buffer, and a lookup returned the newest one.

An append now commits the other inodes' buffers first, and so does a lookup for those that it cannot return. Among inodes of the current version, a lookup prefers one with unsaved writes.

Cost: two loggers on different inodes of one file wait for a commit at each change of turn. Through an outage, those appends are missing by path until they commit.
