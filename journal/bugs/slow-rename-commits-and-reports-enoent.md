# A slow `rename` committed and returned `ENOENT`, if a local `rmdir` removed the directory that it had emptied

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), as a recorded history that was not linearizable
- **Test:** `TestScenarios/waiting_changes/slow_rename_succeeds_beside_removal_of_its_source_directory`, a race that failed 2 of 3 runs without the fix

A change that waits for over 0.5 s gives up the kernel's lock, and the kernel then [repeats its system call](../waiting-saves.md). If an `rmdir` came between the commit and that repetition, the kernel
marked the directory dead and failed the walk without a request. 0.2.0 did not have the fault.

The removal of a directory, also by a rename onto it, now waits until the callers of committed changes below it have their answers.
Cost: a removal that cannot give up the kernel's lock itself, as through a symlink, gets `EBUSY` after a second of that.
