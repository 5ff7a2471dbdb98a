# `backup prune` failed on a full disk, and advised running `backup prune`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPruneMakesSpaceOnAFullDisk` in test/backup

It writes a lock and a list of obsolete packs before it deletes any. A directory now has a file of 256 KiB, which a prune deletes first and writes again last. Pruning without those two objects would have been unsafe beside a backup.
A bucket that is over its quota still needs space from elsewhere.
