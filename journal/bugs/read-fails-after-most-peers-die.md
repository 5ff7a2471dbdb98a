# Right after most peers fail, a read can be unavailable although one holder is up

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestEveryBlockWithAHolderIsReadableRightAfterMostPeersFail` in internal/replication

The reader may need longer than the read's 8 s timeout to find the last holder. The error is "unavailable", and a later read succeeds.

It was seen once after 60% of the peers had died. It did not repeat in 74 simulated runs with 30 of 50 peers killed or silent. With 90 of 100 silent and all ten survivors reading, one of 120 reads failed, and seven more took over 7 s; most took 2 to 3 s.

Tried: a multicast that probes all entries of a slot as soon as one fails, and also uses the node's own backpointers. None of 180 reads failed, but 16 still took 7 to 10 s, so that is not the cause of the delay, and the change was dropped.
A longer timeout would break the promise that reads without a holder fail in about 10 s.
