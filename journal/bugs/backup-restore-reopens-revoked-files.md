# While a restore replayed a snapshot, users could read files to which they had since lost access

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestReplayOfSnapshotsGrantsNoRevokedAccess` in test/backup

A snapshot is a commit index, so its tree was once the current one. The restored directory had its true mode in that commit, and today's permissions were then the snapshot's. The manual called this a window of one commit. A shell loop
read a revoked file 24 times during a restore of 12 snapshots. A descriptor outlasted the window, and a crash of the peer would have left the directory open.

| Option | Verdict |
|---|---|
| Leave the directory private in the snapshots | Only root could ever read them |
| Store the true mode, and make every check of the current tree deny a marked directory | A check that is missed, or a peer of an earlier release, grants access |
| Commit both changes as one step of the ring | Needs a new kind of log entry, and a format level |
| Store mode 0700, with the true mode and owner in a hidden attribute that only past trees apply | Chosen. A reader that ignores the attribute denies access, so it needs no format level |

`Tree.At` applies the attribute. `Pin` and `AtCurrent`, which supply today's permissions, do not. The cost is a scan of the attribute names of each directory that a past tree loads; it was not timed.
A peer of an earlier release shows the top directory of a restored snapshot as root's, with mode 0700.
