# A process that merely has a lock file open counts as a holder of a shell's `flock`, so its stale save is not refused

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/plain_use/unlock_publishes_nothing_of_another_opener_of_the_lock_file`, `TestScenarios/plain_use/lost_lock_does_not_fence_a_former_opener_of_the_lock_file`, `TestScenarios/plain_use/stale_save_of_another_opener_of_the_lock_file_is_refused`

A regression of da8fd73: `adoptInheritedLocks` takes any descriptor of the inode with equal flags for the lock's description.
