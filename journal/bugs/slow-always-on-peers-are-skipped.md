# While the always-on peers were slow, saves were acknowledged without a copy on any of them

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestSaveWaitsForOneOfTheSlowAlwaysOnPeers` in internal/replication

A block with three copies waited 1 s for its always-on ones, or 3 s if it was large. The late peers were then skipped for 30 s, even if they had only missed a second copy. So busy disks on those peers left new saves on workstations alone, until repair.

A block that has no always-on copy now pings its targets, and keeps waiting while one answers, for up to 10 s. A peer that was late for a second copy is still asked for first ones.

A writer cannot tell an always-on peer that answers nothing, or whose disk hangs, from one that has failed. Waiting for it without a limit would fail saves that have their three copies, which the manual promises to continue. Those blocks count in `missed_always_on_copies_total`, and repair makes their copies.

Cost: a save takes up to 10 s while all always-on peers that it tries are slow.
