# While all always-on peers are slow, a save is acknowledged without a copy on any of them

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestSaveWaitsForOneOfTheSlowAlwaysOnPeers` in internal/replication

A block with three copies waits 1 s for its always-on ones, or 3 s if it is large. The late peers are then skipped for 30 s. So busy disks on those peers leave new saves on workstations alone, until repair copies them. `missed_always_on_copies_total` counts those blocks.

Tried: a block without an always-on copy pinged its targets, and waited up to 10 s while one answered. That made the copy. But the commits of one directory queue, and each waited again: an independent tester (a model) delayed both peers' syncs by 5 s, and 8 of 22 concurrent saves got `EIO` after 30 s, against none before. The change was undone.

A fix needs a limit for the whole save and its queue. A peer that answers nothing cannot be told from one that has failed, so no limited wait covers that case.
