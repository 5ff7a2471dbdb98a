# Right after most peers fail, a read can be unavailable although one holder is up

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestEveryBlockWithAHolderIsReadableRightAfterMostPeersFail` in internal/replication

The overlay may need longer than the read's 8 s timeout to find the last holder. The error is "unavailable", and a later read succeeds.

It was seen once after 60% of the peers had died. It did not repeat in 74 simulated runs with 30 of 50 peers killed or silent, and did in 2 of 61 with 90 of 100. No fix was tried. A longer timeout would break the promise that such reads fail in about 10 s.
