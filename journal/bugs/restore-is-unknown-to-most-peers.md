# A workstation that missed a ring restore can use old members that run again, until it reaches most other peers on the new ring

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](peer-misses-a-restored-ring.md)
- **Test:** `TestScenarios/ring_recovery/half_of_the_peers_that_missed_a_restore_see_later_commits`

It reads old files, and the old ring acknowledges its changes. Once most enrolled peers can tell it of the restore, a running peer stops at its next check, within about 30 s.

A peer that reaches an old majority and no node that knows of the restore cannot be helped: it receives exactly the messages of a partition in which there was no restore, and in which it must work.

If a minority of the peers knows of the restore, as at night, it could stop. But it receives exactly the messages of a trial of a backup on those machines, so one such trial would stop every workstation.
[The attempt](peer-misses-a-restored-ring.md) that trusted one or three peers was reverted for that reason. Stopping with an override for trials was not built.

The guarantees assume that no backup was restored, and the manual has the lost machines revoked.
