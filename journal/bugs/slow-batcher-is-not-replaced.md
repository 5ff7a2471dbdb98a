# A slow batcher of a directory with many writers is not replaced

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestManyWritersReplaceASlowOwner`

Origins [waited for a batcher](../busy-directories.md) that finished a batch every 3 s, so one machine with a bad link to the ring slowed every writer of that directory.
No answer was wrong. [The measurements](../lease-and-directory-tests.md#a-slow-batcher) are with few writers.

The batcher was the directory's overlay root, and nothing named another while that peer answered. The leader now [names an owner](../directory-owners.md), and replaces a slow one.
