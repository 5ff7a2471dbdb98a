# One peer with another `bucket_bits` made garbage collection delete current files on every peer

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/peer_with_other_bucket_bits_deletes_no_current_block`, `TestMarkerWithOtherBucketBitsDeletesNoCurrentBlock` in internal/gc, `TestOnlyAMajorityRefusesBucketBits` in internal/enrollment

A new peer with 14 bits joined a cluster with 12. After eight cycles none of 200 files was readable, and `status` listed no problem.

Only a peer's own `buckets` file was compared with the setting. As a marker, the peer read the holders' bucket numbers with its own bits, sent them
no marks, and reported its partition as complete.

A subscription and the stored mark now carry their bits, so a marker's setting no longer matters. A ring member reports its bits at each check-in,
and a peer exits if a majority reports others. That also stops a peer that started while the ring was down. A record in the ring was rejected: during an
upgrade one misconfigured member could write it first, and every peer would exit.

Cost: one new field in three messages. A misconfigured peer of 1b1435e is still dangerous until it is upgraded.
