# A crowd in a zone without holders loaded several times slower than without zones

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSmallDiskCacheDoesNotBoundTheReadAheadBelowTheMemoryCache` in internal/node, `TestCrowdInAZoneWithoutHoldersFillsItsLinksWithAShortReadAhead` in internal/replication/swarm

Ten peers without storage, each sending 60 MB/s, took 23 to 27 s for a shot of 512 MiB with `--zone`, and 6 to 10 s without. About 8 s of sending are needed.

A `disk_cache` of 16 MiB reproduces that, because it bounded the read-ahead to 4 MiB. The bound now follows the larger cache, and each block has an elected first reader.
[The design's journal](../peers-without-storage.md#the-read-ahead-had-no-room) has the measurements.

Cost: a peer with a small disk cache can waste as much on predictions as any other.
