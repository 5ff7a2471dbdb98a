# After a lock, `SEEK_END` could give the size from before a colleague's append

- **Status:** fixed
- **Rank:** 2
- **Found by:** CI
- **Test:** `TestScenarios/kernel_caches/lock_gives_the_kernel_the_size_of_a_followed_append`, `TestScenarios/kernel_caches/lock_keeps_a_mapped_write_after_a_followed_append`

`simultaneous_shared_locks_give_the_size_of_a_shorter_version` failed in about one run of nine on a busy machine. It got the
shorter size after the longer save, and the right one from a second `lseek`.

The peer follows an append to an open file in the background. A lock that came just after that found nothing to move, and so
did not raise the kernel's size. The follower's notification could then overlap the request of `lseek`, whose reply the kernel
discards, [as after a shorter save](successor-sees-a-killed-holders-size.md).

The first lock after a followed append now stats its descriptor until the kernel has kept the size (`refreshKernelSize` in
internal/openfile/refresh.go). With 600 rounds and 14 clusters at once, 4 of 14 runs failed before, and none of 14 after.

A first version stored the last byte instead, as a lock's own move does. An independent tester (a model) showed that this undid a
mapping's unsaved write to that byte, and proposed the present fix.

Cost: that lock makes one more request.
