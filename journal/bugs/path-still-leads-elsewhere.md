# A confirmed purge, `quota` and a path through `/proc` still acted on another directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfers/purge_spares_the_new_target_of_a_symlink`, `TestScenarios/transfers/quota_command_stays_in_its_working_directory`, `TestScenarios/transfers/path_through_proc_stays_in_its_working_directory`

These were gaps in the first fixes. A purge accepted any file that was newer than its plan, also after a symlink was retargeted during the prompt. `quota set` and `quota remove` dropped the
caller's path conditions, and the text of `/proc/self/cwd` is the same cached name as that of `getcwd`.

A purge now requires the path and parent of its plan, the quota commands keep the conditions, and a PATH through such a link is refused.
