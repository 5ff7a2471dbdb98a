# A workstation that was off during a ring restore used members of the replaced ring that ran again

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](one-member-splits-the-ring.md)
- **Test:** `TestScenarios/ring_recovery/peer_that_missed_a_restore_reads_no_old_version`, `TestScenarios/ring_recovery/trial_of_a_backup_by_half_of_the_peers_stops_no_other`

After `init --backup` at a new address, a majority of the machines that were thought lost started again, and so did a peer whose configuration lacked that address. It joined the other
peers' overlay, but read old files, and the old ring acknowledged its changes. Only ring members told a peer of a newer ring, and these knew of none.

A peer now asks its neighbors for their ring before it mounts, and about every 30 s. If one knows a newer ring, it asks all peers. If more than half of the peers that its own ring has enrolled have met a newer one, it exits
and says what to configure. It follows nobody and saves nothing, so it never adds to that count, and it starts again once those peers are stopped.

**Failed attempt.** A peer followed the majority of up to nine neighbors. An independent tester (a model) let one peer meet a trial of a backup, and started
the others one by one: the first had no other neighbor, each then voted for the next, and all left a healthy ring. With three required neighbors, three peers on a trial would still have moved a whole cluster.

[What remains](restore-is-unknown-to-most-peers.md) is a restore that the peer does not hear of from most others.

Cost: nine small calls for each peer every 30 s. A peer that has not met the ring of most running peers, and whose own ring does not answer, starts after its `timeout` instead of at once.
To return to an older ring, most peers must be stopped together.
