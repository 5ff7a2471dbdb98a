# A log was not committed until its close after `copy_file_range` had written to it

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/log_is_committed_after_copy_file_range`

A job copied the previous log into its new one and logged on. Other workstations saw an empty file, and after a kill the lines were only in a conflict.

A copy that shares blocks is an unsaved write at an offset, and every later write through the descriptor joined it.

The peer now leaves a copy into a log to the kernel, which makes ordinary writes.

Cost: `cp` to a name with the log rule reads and writes the bytes, as a copy from another file system does.
