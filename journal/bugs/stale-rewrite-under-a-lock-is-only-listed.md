# A process that had read an older version could rewrite a colleague's under a lock, without a read, and was only listed

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/stale_rewrite_under_a_lock_is_refused_until_a_read`

A lock cleared the peer's knowledge that the process had read no byte of the newer version. And only a truncation was refused, not a write over every byte.

A lock through a read-write descriptor now keeps that knowledge, and both kinds of rewrite get `ESTALE`. Changes to parts of the file pass as before. So does a process that has
only ever opened the file read-write, or that locks through a read-only descriptor, because it may never have read any version (`lock_holders_that_never_read_rewrite_a_file_in_turn`).

An independent tester (a model) found that the first version missed a child's read through other pages of the same version (`rewrite_under_a_lock_succeeds_after_a_childs_read_of_other_pages`). So if any other local process opens the file read-only under the lock, the rewrite is only listed.

Cost: a process that has read a lock file's process ID must read it again before it writes its own, if a third holder has come between.
