# While all always-on peers were slow, a save was acknowledged without a copy on any of them

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestAcknowledgedChangesHaveACopyOnSlowAlwaysOnPeers` and `TestStalledAlwaysOnPeersFailNoChange` in internal/namespace, `TestSaveWaitsForOneOfTheSlowAlwaysOnPeers` in internal/replication

A block with three copies waited 1 s for its always-on ones, or 3 s if it was large. The late peers were then skipped for 30 s. So busy disks on those peers left new saves on workstations alone, until repair copied them.

The first fix made each block wait up to 10 s before its commit. But the commits of one directory queue, and each waited again: an independent tester (a model) delayed both peers' syncs by 5 s, and 8 of 22 concurrent saves got `EIO`. It was undone.

Now the commit proceeds as before, and the block is still sent to the always-on peers for 10 s. Only the acknowledgement waits for that late copy, outside the directory's queue, and asks the directory's batcher for the blocks that it stored.
The wait cannot fail a save, and ends when 20 s of the call's timeout are left. So the calls that queue on one file share a limit.

No limited wait covers a peer that needs over 10 s. One that syncs nothing for that long is skipped for 30 s. A save that is committed in the background, as the appends of each second, has no acknowledgement to delay. `missed_always_on_copies_total` counts the blocks that repair must complete.

Cost: while all always-on peers are slow, saves run at their speed. With each sync delayed by 2 s, a lone save took 4 s instead of 2 s, and twelve concurrent ones in one directory up to 18 s instead of 5 s, and a file of 300 MB 70 s instead of 8 s; none failed, nor with 5 s.
When all of them fall silent, one save takes 3.5 s. A peer keeps up to 112 MiB of blocks for late copies. A batcher of an earlier release does not wait for its blocks.
