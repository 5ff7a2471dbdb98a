# A bucket that was placed while a zone was absent kept its copies in fewer zones

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCopiesSpreadToAZoneThatWasAbsent` in internal/replication

Only an imbalance moved buckets, so two copies stayed in one zone for good once the loads were even.

A peer that shares its zone with another member now hands the bucket to a peer with space in a zone that has fewer. An always-on peer is replaced only by another, so no other move undoes it.

Cost: a new zone receives one copy of every bucket, as far as a fifth of its space stays free.
