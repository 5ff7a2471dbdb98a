# A child's lines in a log were not committed until its close, if its parent had written to that descriptor with `copy_file_range`

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/log_of_a_child_is_committed_after_the_copy_of_its_parent`, `TestScenarios/job_outputs/log_keeps_the_line_after_a_killed_copier`

A wrapper copies the previous log into the new one, and starts the job with that as its standard output. Other workstations saw an empty file while the job ran.

The next write [saved the copy](log-stops-committing-after-a-copy.md) only if the same process had made both. Any process's next sequential write through the descriptor now does. Cost: that write waits for one commit.

The first version also tried to save the copy of a killed process, so the next write got `EIO`. An independent tester (a model) found that, and proposed the fix.
