# While one peer used a trial of a backup, the original ring's own collection deleted current files

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/trial_rings/purge_keeps_current_files_beside_a_peer_on_a_trial_ring`, `TestNoCycleRunsWhileAPeerUsesAnotherRing` in internal/gc

One peer of five used a ring from `init --backup`, and the original ring ran again. A purge or `gc` on one of the other peers exited 0, and none of 40 files that were saved after the backup was readable.

The coordinator gave a partition to that peer, which scanned its own ring. The mark lacked the newer versions, counted as complete, and every peer swept them.

A cycle now names its ring. A peer of another ring says so, and the cycle fails and names it. Leaving that peer out was rejected: nobody knows which ring is to be kept, and both have blocks in the same stores.
A peer that knows no ring takes no part, and a marker checks its ring again after the scan. For the markers of 0.3.0, a restored ring refuses a scan at an index from before its restore.

Cost: no collection or erasure runs while peers of two rings do. A coordinator of 0.3.0 [names no ring](earlier-release-collects-for-a-trial-ring.md).
