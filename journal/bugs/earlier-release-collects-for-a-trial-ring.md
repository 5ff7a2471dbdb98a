# A purge by a peer of 0.3.0 on a trial ring deleted the original ring's current files from upgraded peers

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestNoPeerJoinsTheCycleOfAnEarlierReleaseOnARestoredRing` in internal/gc

Two peers ran 0.3.0 on a ring from `init --backup`, and three ran this release on the original ring. After a purge on a trial peer, none of 40 later files was readable in 3 of 7 runs.

A coordinator of 0.3.0 names no ring, so [the check of the ring](collection-marks-another-ring.md) let its cycle pass, and every peer swept for the trial ring's mark.

A peer now joins such a cycle only if its own ring has reached the cycle's epoch, and a restored ring's is at least 65,536 ahead. Otherwise it sweeps nothing, and reports an upload of epoch 0, which makes that coordinator's erasure fail.
With the real program of 0.3.0, the files then stayed in 9 of 9 runs, and purges on one common ring still erased.

Cost: one read of the ring for such a cycle. Nothing here can stop peers of 0.3.0 from sweeping their own stores in an ordinary cycle of the trial ring, a retention period after its restore.
Nor is the reverse refused, a coordinator of 0.3.0 on the original ring: an upgraded trial peer then deletes the old blocks that only the trial ring retains. Upgrade all peers before a trial.
