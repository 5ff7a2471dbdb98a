# A workstation that was off during a ring restore can use members of the replaced ring that run again

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](one-member-splits-the-ring.md)
- **Test:** `TestScenarios/ring_recovery/peer_that_missed_a_restore_reads_no_old_version`

After `init --backup` at a new address, a majority of the machines that were thought lost starts again, and so does a peer whose configuration lacks that address. It joins the other
peers' overlay, but reads old files, and the old ring acknowledges its changes. Only ring members tell a peer of a newer ring, and these know of none.

**Failed attempt.** A peer asked up to nine neighbors for their ring, and followed the majority. That fixed this case. But an independent tester (a model) let one peer meet a trial of a backup, and started
the others one by one: the first had no other neighbor, each then voted for the next, and all left a healthy ring. Requiring three neighbors passed that test, but three peers on a trial would still have moved
a whole cluster, which is worse than this bug. Both were reverted: no peer can tell a trial from a restore.

Nothing can protect a peer that reaches an old majority and no node that knows of the restore: it receives exactly the messages of a partition in which there was no restore, and in which
it must work. That is why the guarantees assume that no backup was restored.
