# A log was not committed until its close after `copy_file_range` had written to it

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/log_is_committed_after_copy_file_range`, `TestScenarios/job_outputs/overlapping_copies_onto_a_log_leave_one_whole_copy`

A job copied the previous log into its new one and logged on. Other workstations saw an empty file, and after a kill the lines were only in a conflict.

A copy that shares blocks is an unsaved write at an offset, and every later write through the descriptor joined it.

The next sequential write now saves the copy first, and is an append again. Until then, or the close, the copy is unsaved like any other.

A first fix left such a copy to the kernel, which made appends of it. An independent tester (a model) showed that two overlapping `cp` then interleaved their sources.

Cost: that write waits for one commit.
