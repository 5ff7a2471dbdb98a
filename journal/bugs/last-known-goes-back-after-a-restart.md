# After its peer restarted, `last-known` returned an older version than a program had read or saved

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestScenarios/commits/last_known_does_not_go_back_after_a_restart_of_the_peer`, `TestLastKnownIsNeverOlderThanEarlierIndex` and `TestEarlierIndexOfAnotherRingIsDiscarded` in internal/ring, `TestSeenIndexesOutliveTheirProcess` in internal/tree

Only members that lacked the last saves were running, and the peer had restarted. It kept the table of the changes that it had seen only in memory.

The peer now writes each change of that table to a [file beside its socket](../../docs/formats/seen-indexes.md) before it answers. After a restart, the highest index there counts as
observed until the first linearizable read. The fault test no longer excuses an older answer after a restart.

The file is not synced, and `/run` is emptied by a reboot: no client of a peer outlives its machine's boot. So a program that starts after a reboot, like one on another
workstation, can get an older `last-known` than earlier programs did. A snapshot that another peer deleted in the missing commits is still hidden only until a restart.

Cost: 64 KiB, and one write of 8 bytes when a slot rises. While the members lag, the reads that failed before a restart of the peer now also fail after it.
