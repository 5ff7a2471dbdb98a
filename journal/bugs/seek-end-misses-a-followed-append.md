# After a lock, `SEEK_END` could give the size from before a colleague's append

- **Status:** fixed
- **Rank:** 2
- **Found by:** CI
- **Test:** `TestScenarios/kernel_caches/lock_gives_the_kernel_the_size_of_a_followed_append`

`simultaneous_shared_locks_give_the_size_of_a_shorter_version` failed in about one run of nine on a busy machine. It got the
shorter size after the longer save, and the right one from a second `lseek`.

The peer follows an append to an open file in the background. A lock that came just after that found nothing to move, and so
did not raise the kernel's size. The follower's notification could then overlap the request of `lseek`, whose reply the kernel
discards, [as after a shorter save](successor-sees-a-killed-holders-size.md).

The first lock after a followed append now replaces the pages and raises the size, as it does after its own move
(`raiseKernelSize` in internal/openfile/growth.go). With 600 rounds and 14 to 20 clusters at once, 4 of 14 runs failed before, and
none of 20 after. A file with unsaved writes is left as it is.

Cost: that lock drops the file's cached pages.
