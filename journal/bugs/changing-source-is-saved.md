# `publish` and `put` saved a source that changed while it was read

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/publish_detects_a_rename_in_the_source`, `TestScenarios/commands/publish_detects_writes_through_a_mapping`, `TestScenarios/commands/put_detects_a_source_that_changes`

`put` checked nothing, a publish never looked at a directory again, and a write through a mapping changes no time.

Every file is now read twice and its change time compared. A publish checks all entries and listings again before its commit. A read lease would have
spared the second read, but needs ownership and blocks writers while the command is stopped. Cost: the second read, usually from the page cache.
