# After a second restore of one backup, a purge left the file's lost versions on the disks

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestEachRestoreSkipsTheEpochsOfEveryEarlierRing` in internal/ring

The purge exited 0. Each restore added 65,536 to the backup's epoch, so the third ring started below the stamps of the second, and the sweep took those blocks for uploads in progress.

The epoch now skips to the clock, as the commit index does: four epochs for each second since 2026. A cycle uses one epoch and a purge two, so a ring overtakes the clock only by averaging two purges a second since its restore.
With a clock before 2026, after 2057 or behind the backup's epoch, the old rule applies. No cost.
