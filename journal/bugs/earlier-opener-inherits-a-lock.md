# A process that merely has a lock file open counts as a holder of a shell's `flock`, so its stale save is not refused

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/plain_use/unlock_publishes_nothing_of_another_opener_of_the_lock_file`, `TestScenarios/plain_use/lost_lock_does_not_fence_a_former_opener_of_the_lock_file`, `TestScenarios/plain_use/stale_save_of_another_opener_of_the_lock_file_is_refused`

A regression of da8fd73: `adoptInheritedLocks` took any descriptor of the inode with equal flags for the lock's description. The end of the lock
also published that process's unfinished files, and its expiry gave the process `EIO`.

`/proc` does not identify a description. A process now becomes a holder only while no other handle of the file on that peer has those flags.

That left the [child of a killed holder](orphan-is-not-fenced.md) unfenced beside such a handle, until its parent was recorded at the holder's close.
