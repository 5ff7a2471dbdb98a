# After other programs had filled the peers' file systems, `rm` got `ENOSPC` although each store kept space for that

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestRemovalIsAdmittedOnCompletelyFullFileSystem` in internal/blockstore

Two of four peers had no free byte, and every removal failed. Only a failed write released the ballast file, but the store refused the removal's blocks before any write.

It now releases the ballast before it refuses a block of a removal.

Cost: none.
