# A slow batcher of a directory with many writers is not replaced

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestManyWritersReplaceASlowBatcher`

Origins [wait for a batcher](../busy-directories.md) that finishes a batch every 3 s, so one machine with a bad link to the ring slows every writer of that directory.
No answer is wrong. [The measurements](../lease-and-directory-tests.md#a-slow-batcher) are with few writers.

The batcher is the directory's overlay root, and nothing names another while that peer answers. Origins that commit directly instead conflict with each other.
