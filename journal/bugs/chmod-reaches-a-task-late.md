# A running task can read a file for up to 30 s after a `chmod` has closed it

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestChmodReachesARunningTaskWithinFiveSeconds` in test/tasks

[Pinned mounts were fixed](chmod-reaches-pinned-mount-late.md) with a timeout of 1 s. A task's entries have none, so that tasks reuse the kernel's caches, and the peer checks its files every 30 s. Checking each second was rejected for its load on the ring; nothing else was tried.
