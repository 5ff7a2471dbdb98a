# An `inotify` watch missed a local save while the old version was open

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestWatchesSeeSavesWhileAnOlderVersionIsOpen` in test/posix

The save went through a second kernel inode, and a watch belongs to one. The peer now repeats the events on the others. [Kernel caching](../kernel-caching.md) has the rejected options.

Cost: background calls, only for a file with several inodes.
