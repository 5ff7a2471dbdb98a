# A child's lines in a log are not committed until its close, if its parent has written to that descriptor with `copy_file_range`

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/log_of_a_child_is_committed_after_the_copy_of_its_parent`

A wrapper copies the previous log into the new one, and starts the job with that as its standard output. Other workstations see an empty file while the job runs.

The next write [saves the copy](log-stops-committing-after-a-copy.md) only if the same process has made both. Dropping that condition in `Handle.write` passed the test, but came too late for an independent test.
