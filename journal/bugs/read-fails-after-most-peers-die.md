# A read once failed although a holder was up, after 60% of the peers had died

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestEveryBlockWithAHolderIsReadableRightAfterMostPeersFail` in internal/replication, which passes

The overlay may need longer than the read's 8 s timeout to find the last holder. The error is "unavailable", and a later read succeeds.

It did not repeat in 24 simulated runs with 30 of 50 peers killed or silent, so nothing was changed. A longer timeout would break the promise that such reads fail in about 10 s.
