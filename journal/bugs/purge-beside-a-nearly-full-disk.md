# A purge could fail an unrelated save that was in progress on a paused workstation whose disk was over 90% full

- **Status:** fixed
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestScenarios/permissions/purge_keeps_the_open_file_of_a_paused_peer_with_a_full_disk`, `TestScenarios/permissions/gc_keeps_the_open_file_of_a_returned_peer_after_many_postponed_erasures`, `TestErasureWaitsForAnAbsentUploadWithoutLocalCopies` in internal/gc

[An earlier fix](purge-destroys-open-save.md) keeps a local copy of a large save until it commits, unless less than a tenth of the disk is free. Without that copy, the `close` got `EIO` and the bytes were not kept.

Before a peer sends a block of which it has no copy, it now writes the upload's epoch into the ring record `gc/upload/NAME`. While that peer does not answer, no collection sweeps from that epoch on.
A holder cannot tell those blocks from a purged file's, so the erasure waits too: the purge hides the versions, exits with 6 and names the peer. The peers erase by themselves when it returns or the record expires.
A write waits at most 2 s for the record, so that an outage of the ring fails no further call. The record protects the earlier blocks as soon as it commits.

The first version ignored the record once the peer answered. An independent tester (a model) repeated the purge ten times, which put the upload over 16 epochs behind, and the next ordinary cycle swept it as abandoned. That limit no longer applies to a peer with a record, which stamps such an upload again instead.

The same tester showed that a coordinator of release 0.2.0 ignored the record during a rolling upgrade. Upgraded peers now report the records to such a coordinator as uploads of their own. That needs one upgraded peer that answers.

Rejected on paper: failing the write would stop every large save on such a workstation. An encrypted spare copy in the cluster, stamped with a future epoch, would double the save and survive only a fixed number of purges.

Cost: one more ring commit for each such save, and one to delete the record. The purged bytes stay on the disks while such a peer is absent, for at most a quarter of the retention period.
