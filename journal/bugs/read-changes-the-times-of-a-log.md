# `tar` and `publish` failed with "file changed" on a log that nobody wrote to meanwhile

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/job_outputs/tar_archives_a_log_right_after_an_append`, `TestScenarios/job_outputs/publish_saves_a_log_right_after_an_append`

A regression of [giving a save the time of its commit](save-is-older-than-its-commit.md). Within a second of an append, `tar` saw the time of that write, its read committed the append, and the times moved.

Only a `stat` by the writer kept the times. For appends, that of any local process now does. Cost: such a commit has the time of its last write, as on 1b1435e.
