# `cp` from two workstations at once onto one name with the log rule could leave it empty

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/copy_into_a_log_follows_its_truncation_of_a_later_version`, `TestScenarios/job_outputs/copies_from_two_workstations_leave_a_log_whole`

One `cp` exited 0. The other's truncation was committed at once, as a log's is, and after that save. Its own copy then got `ESTALE` at the close.

A log's truncation replaces whatever is current, but its descriptor's base advanced only if that was the version that it had opened. So the copy was stale against its own truncation.
The base now always advances to the truncation. The last one to truncate can then save, and an earlier one gets `ESTALE`.

Committing the truncation with the copy was not needed, and would have delayed the restart of every log until its first write. No cost.
