# `cp` from two workstations at once onto one name with the log rule can leave it empty

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/copies_from_two_workstations_leave_a_log_whole`, which needs a race and may pass

One `cp` exits 0. The other's truncation is committed at once, as a log's is, and after that save. Its own copy then gets `ESTALE` at the close. The first copy stays in history.

The cause of that refusal was not traced, and there was no time for an attempt.
