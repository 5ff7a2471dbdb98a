# A crowd in a zone without holders loads several times slower than without zones

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** none, because it is a time. `TestCrowdInAZoneWithoutHoldersKeepsItsReadAhead` in internal/replication/swarm covers the cause that is fixed

Ten peers without storage, with `serve_rate = "60MB/s"`, run `pumalo bench crowd --shot-size 512MiB`. A load takes 6 to 10 s without `--zone`, and 23 to 27 s with it.
About 8 s of sending are needed. [The design's journal](../peers-without-storage.md#a-zone-without-holders) has the measurements.

With the zone, a program waited for about 1,800 of the 2,048 blocks, and typically less than 0.1 s after the block was first proposed. Such a block costs a decline, an offer and a
request to one of the few readers that have it. Without a zone the holders serve it at once. Why the read-ahead gives so little lead is not known. The event model, which has the full lead, does not show this.
