# A log stopped being committed after a truncation or a refused write

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/busy_log_is_committed_after_truncation_by_redirection`, `TestScenarios/writes/appends_are_committed_after_the_logger_truncates_its_descriptor`, `TestScenarios/writes/append_applies_after_a_write_was_refused`, `TestScenarios/writes/root_truncates_a_log_that_another_user_has_just_written`, `TestLogsAreLive` in test/posix

After `: > app.log`, a logger's own `ftruncate`, or one `EDQUOT`, the logger's lines no longer reached other workstations, and a kill
lost them all. Root's `truncate` of a file that another user had just appended to failed with `ESTALE`.

A write with `O_APPEND` counted as an append only if its offset matched a model of the kernel's size. That size is unreliable: a
truncating open zeroes it after the reply, without the inode lock. One mismatch made a change set, which took every later append. The
`ESTALE` came from a base that was taken before the pending appends were committed.

The model is gone. `O_APPEND` decides, unless `/proc` shows a `pwritev2` with `RWF_NOAPPEND`. A logger's truncation to 0 commits at
once, and its other changes commit before its next append. A logger is a descriptor of a log name, or a write-only one that has appended
outside a lock; so lock, truncate, write on `"a+"` is still one version. An open commits another user's pending appends first.

Cost: `RWF_NOAPPEND` is not seen through io_uring, or where the peer may not read `/proc/TID/syscall`. The write is then an append.
