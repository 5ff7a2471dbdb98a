# A running task could read a file for up to 30 s after a `chmod` had closed it

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestChmodOfAFileReachesARunningTask` in test/tasks

[Pinned mounts were fixed](chmod-reaches-pinned-mount-late.md) with a timeout of 1 s. A task's entries have none, so that tasks reuse the kernel's caches, and the peer checked its files every 28 s, however few they were.

It now checks them every 3 s. A view of over 7,200 files takes longer, up to the same 28 s at the limit of 65,536: it reads 2,400 pointers a second, as the largest view did before. Without that limit, 600 such views would
ask the ring for 13 million pointers a second. A list of changed identities was rejected because the ring's peak of 30,000 commits a second makes it longer than the poll.

Cost: up to nine times as many reads of the ring for a running task, and a read of today's pointer for each file that it first looks up after 3 s, instead of 30.
