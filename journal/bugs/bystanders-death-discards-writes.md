# The death of a helper or an idle process discarded a live writer's output

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/successful_job_keeps_its_output_when_its_helper_is_terminated`, `TestScenarios/applications/locked_writes_survive_the_kill_of_a_process_that_wrote_nothing`, `TestScenarios/applications/mapped_output_survives_the_kill_of_a_process_that_wrote_nothing`, `TestUnsavedWritesBelongToTheirWriters` in test/posix

**How it showed.** `python job.py > report.txt` exited with 0 and left yesterday's report, because Python had terminated a worker that had printed a line. A simulation's
`msync` failed after a process that only had the file open was killed.

**Cause.** The death of any process that could acknowledge a change set abandoned it.

**Fix.** A death abandons a set only if no other handle can acknowledge it, and no live process other than its own descendants has written since the dead one's first write.
Counting descendants, as the first version did, published a killed job's torn output when its helper exited. Asking only for the last
writer would still lose the output of a job whose helper prints progress until it is terminated. Keeping every set with a live writer would publish
`{ echo header; crashing_command; } > file`. Closing a removed file reports no death.

**Cost.** If a job prints only before its helper's first line, it looks like that shell, and its output is listed instead of published.
