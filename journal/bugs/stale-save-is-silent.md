# A stale save by exchange, under a lock, through a replaced directory or across a restart overwrote a colleague's with no trace

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/stale_save_by_exchange_with_the_file_first_is_not_silent`, `TestScenarios/writes/stale_save_after_read_write_open_of_an_empty_file_is_not_silent`, `TestScenarios/writes/stale_save_by_swapping_the_directory_is_not_silent`, `TestScenarios/caveats/stale_save_after_a_lock_without_a_read_is_not_silent`, `TestScenarios/mappings/stale_save_is_not_silent_when_a_child_moves_the_file_aside`, `TestUncertainOverwriteIsListed` and `TestPeerRestartKeepsBasesAndUnsavedWrites` in test/posix

**How it showed.** The save succeeded, the colleague's content was gone, and `conflicts` was empty.

| Cause | Fix |
|---|---|
| An exchange checked only its second name | It checks both |
| A read-write open of an empty file erased the base, so that two renderers can claim a frame | The next overwrite of someone else's content is listed |
| A lock counted as a read | It allows changes in place. A rewrite is listed unless the version was read, by any process of the user while that lock was held, since a shell's child does the reading |
| A child, such as `mv`, moved the file aside | The version is remembered for each ancestor that has not read it |
| The first open after the process had removed the name counted as a read | It is a reload like any other |
| A removed version was remembered in memory, by its directory's identity | It is in the base log, by its path too |
| A directory's rename checked nothing below it | When the process uses that name again, the files that it has not read are listed, among the first 100,000 entries |

**Cost.** Two new kinds of key in the base log, which the earlier release ignores. A lock file that each holder truncates without reading it is listed when one process
holds it twice with another workstation in between.
