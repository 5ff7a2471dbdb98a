# A stale save through `/dev/fd` succeeds if the same thread has just looked up another hard link of the file

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/reopened_descriptor_keeps_its_name_after_its_threads_lookup_of_another_link`

The thread opens one name with `O_PATH`, calls `stat` on another, and reopens the descriptor for writing. That open [takes the name of the thread's last lookup](open-takes-the-name-of-another-link.md), for which the process has no base.
The replaced version stays in history.

The requests are those of an open of the other name. Only the call's path in `/proc` would tell them apart, which has not been tried.
