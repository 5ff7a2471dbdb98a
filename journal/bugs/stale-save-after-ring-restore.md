# After a ring restore, a stale save silently overwrote a colleague's new save

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/stale_save_is_refused_after_a_restore`

An editor had read a version that the restore lost. A colleague then saved, and the editor's save replaced that with no refusal and no conflict.

A save names its base by identity and content sequence. The restore rewound the sequence, so the colleague's version got the number of the lost one.

The first change of each node after a restore now raises its sequence to the ring's first commit index, which exceeds every sequence of a lost version. A ring ID in the
base log was rejected: a peer starts before it knows the ring, and the sequence is compared in more places than that log.

Cost: `stat` shows a 16-digit version number for such files. A peer of an earlier release does not raise it.
