# A workstation that missed a ring restore can use old members that run again, until it reaches most other peers on the new ring

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [a related bug](peer-misses-a-restored-ring.md)
- **Test:** `TestScenarios/ring_recovery/half_of_the_peers_that_missed_a_restore_see_later_commits`

It reads old files, and the old ring acknowledges its changes. Once most enrolled peers can tell it of the restore, a running peer stops at its next check, within about 30 s.

A peer that reaches an old majority and no node that knows of the restore cannot be helped: it receives exactly the messages of a partition in which there was no restore, and in which it must work.

If a minority of the peers knows of the restore, as at night, it could stop. But it receives exactly the messages of a trial of a backup on those machines, so one such trial would stop every workstation.
[The attempt](peer-misses-a-restored-ring.md) that trusted one or three peers was reverted for that reason.

**Second attempt.** A peer stopped as soon as any enrolled peer had met a newer ring. The test above then passed, but `trial_of_a_backup_by_half_of_the_peers_stops_no_other` failed,
and with one peer of six on a trial, none of the other five started beside a healthy ring. It was dropped: one machine would stop a studio. An override would only end that outage, and was not built.

The guarantees assume that no backup was restored, and the manual has the lost machines revoked.
