# Reads failed with `EACCES` or `EDQUOT` beside appends that a checkout or quota had refused

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/interleavings/file_with_pending_appends_is_readable_during_a_checkout`, `TestScenarios/interleavings/file_with_pending_appends_is_readable_at_a_quota`

A process had uncommitted appends when a checkout or quota began. Other processes on its workstation could not read the file while it stayed open.

The buffer was kept after the refusal, and each read tried to commit it and returned the error.

`saveAppends` now lists a refused buffer as a conflict and fails only the descriptors that appended. No cost.
