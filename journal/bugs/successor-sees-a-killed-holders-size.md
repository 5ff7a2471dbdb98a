# After a lock, `SEEK_END` could give the size that a killed holder had left, or that of an older and longer version

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), and a developer (a model) for shared locks
- **Test:** `TestScenarios/kernel_caches/successor_of_a_killed_extension_writes_at_the_saved_size`, `TestScenarios/kernel_caches/simultaneous_shared_locks_give_the_size_of_a_shorter_version`

The holder of a separate lock file extended the data and was killed. The successor, which had it open already, wrote at its end. In up to 3 of 40 files that was the killed holder's end, so the save had zeros before it.
Without any kill, six processes that took a shared lock together after a colleague's shorter save got the old size in 78 of 2,400 calls.

A notification can raise the kernel's size, but only a reply with attributes lowers it. The kernel discards such a reply if any notification for that inode overlaps it, and `lseek` then uses the old size without asking again.
The overlapping ones dropped pages: in the background after the killed holder's bytes were removed, and for each of the other shared locks.

After a file has become shorter, the next lock now stats the locker's descriptor through `/proc` until the kernel has kept the answer (`refreshKernelSize` in internal/openfile/refresh.go). A lock that finds another one's move in progress also
replaces the pages itself, instead of returning before they are gone. No call was wrong in 320 files and 2,400 locks.

Cost: such a lock makes one more request. The first version also listed its process's descriptors, which an independent tester (a model) found 14 times slower with 15,000 of them.
That is now needed only after a killed holder, or where `/proc` hides the call.
