# Saves that shared a batch failed after 30 s of an outage, although `timeout` was longer

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/batched_saves_wait_for_a_timeout_of_120_seconds`

With `timeout = "120s"`, one or two of 16 writers in one directory got `EIO` in a pause of 40 s. A batch that no caller runs had the default timeout. It now has the latest
deadline of its callers, if that is later. No cost.
