# When the always-on peers filled up, a bucket could lose both of its copies there while others kept two

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** `TestFullAlwaysOnPeersGiveUpSecondCopiesFirst` in internal/replication

A nearly full always-on peer gives up second copies, but looked at its space only when it rebalanced, up to 12.5 minutes apart. Two peers could fill completely in that time and miss the same block, and each then left that bucket.

An always-on peer now checks its space every 30 s. The test fills the peers three times as fast as it did.

A wrong guess: that both peers gave up one group of buckets at the same moment. The test still failed after each was made to ask the other first.

Cost: a nearly full always-on peer compares its load with six others every 30 s.
