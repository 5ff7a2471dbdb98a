# `df` ignored quotas, a deleted file could not be restored under one, and one user's snapshots blocked root's

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestStatfsReportsTheQuotaWithTheLeastFreeSpace`, `TestHardLinksAndMoves` in test/control, `TestSnapshotLimitAppliesToEachUser` in internal/history

`statfs` knew only the cluster, a restored file counted as history and as current, and the limits were global. `statfs` now reports the tightest quota, a restore takes its bytes over from the history, and each limit applies to each user.

Cost: a restored file's root records its origin, at format level 3.
