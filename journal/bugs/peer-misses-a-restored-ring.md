# A workstation that was off during a ring restore read old files from members of the replaced ring

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](one-member-splits-the-ring.md)
- **Test:** `TestScenarios/ring_recovery/peer_that_missed_a_restore_follows_its_neighbors`, `TestScenarios/ring_recovery/restarted_neighbors_keep_a_peer_from_the_replaced_ring`, `TestClientFollowsMostNeighborsToARestoredRing` in internal/ring

After `init --backup` at a new address, the machines that were thought lost started again, and so did a peer whose configuration lacked that address. It joined the other
peers' overlay, but used the old ring for good. Only ring members told a peer of a newer ring, and these knew of none.

A peer now asks up to nine neighbors for their ring before it mounts, and about every 30 s. If most of them, and at least three, know a ring that replaces its own, it proceeds as if it had met that ring.
Peers of release 0.2.0 do not answer, and count against the change.

A tester broke the first fix twice. It needed only a majority, so one peer that had met a trial of a backup moved all that started after it, one by one. And a neighbor that had restarted while the new
ring was down reported nothing. It now reports the ring in its `addresses.json`; the asking peer saves that, and restarts.

Nothing can protect a peer that reaches an old majority and no peer that knows of the restore: it receives exactly the messages of a partition in which there was no restore, and in which
it must work. That is why the guarantees assume that no backup was restored.

Cost: three peers that were pointed at a trial of a backup can move the others. One round trip at a peer's start, or up to 3 s if most of those neighbors are silent, and nine small calls every 30 s.
