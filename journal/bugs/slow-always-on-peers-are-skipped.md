# While all always-on peers are slow, a save is acknowledged without a copy on any of them

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestSaveWaitsForOneOfTheSlowAlwaysOnPeers` in internal/replication

A block with three copies waits 1 s for its always-on ones, or 3 s if it is large. The late peers are then skipped for 30 s. So busy disks on those peers leave new saves on workstations alone, until repair copies them. `missed_always_on_copies_total` counts those blocks.

Tried: a block without an always-on copy pinged its targets, and waited up to 10 s while one answered. That made the copy. But the commits of one directory queue, and each waited again: an independent tester (a model) delayed both peers' syncs by 5 s, and 8 of 22 concurrent saves got `EIO` after 30 s, against none before. The change was undone.

Tried next, in commit af747a1: the commit proceeded as before, the block was still sent to the always-on peers, and only the acknowledgement waited for that copy, for up to 10 s and never in the last 20 s of the call's timeout.
New saves then survived the loss of every workstation, and the first tester's load had no error. But a caller waits with its locks. An independent tester (a model) delayed both peers' syncs by 2 s for 40 s:

| Load | Without the wait | With it |
|---|---|---|
| 16 processes run `mkdir` in one directory | 2,442 calls, no error | 21 calls, and 7 to 10 `EIO` |
| Three SQLite writers with a busy timeout of 30 s | 166 commits, no error | 3 commits, and 2 "database is locked" |
| 16 appenders | 4,811 appends, the slowest 5 s | 31, the slowest 54 s |

That change was undone too. A fair directory lock would end the `EIO`, but not the SQLite errors: any save that waits for those disks makes its lock holder run at their speed.
A peer that answers nothing cannot be told from one that has failed, so no limited wait covers that case.
