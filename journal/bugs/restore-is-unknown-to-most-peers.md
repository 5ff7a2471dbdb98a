# A workstation that missed a ring restore can use old members that run again, until it reaches most other peers on the new ring

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](peer-misses-a-restored-ring.md)
- **Test:** `TestScenarios/ring_recovery/trial_of_a_backup_by_half_of_the_peers_stops_no_other` requires the opposite of the same messages

A peer that reaches an old majority and no node that knows of the restore receives exactly the messages of a partition in which there was no restore, and in which it must work.
If a minority of the peers knows of the restore, as at night, it receives exactly the messages of a trial of a backup on those machines, which must not stop the others.

Once most peers can tell it, a running peer stops at its next check, within about 30 s. That is why the guarantees assume that no backup was restored, and why the manual has the lost machines revoked.
