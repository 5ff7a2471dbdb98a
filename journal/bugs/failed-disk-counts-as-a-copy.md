# A running peer whose disk had failed or filled still counted as a copy, and `status` said "No problems."

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/copies_on_a_failed_disk_are_replaced`, `TestScenarios/blocks/night_reads_after_an_always_on_disk_failed`, `TestScenarios/blocks/status_reports_blocks_that_a_full_member_lacks`, `TestIdlePeerWithAFailedDiskIsReportedAndReplaced` and `TestFullMemberThatLacksBlocksIsNoCopy` in internal/replication

After one file system began to return `EIO`, about 60 blocks kept two copies for good. Stopping two more peers then made every file unreadable.

A member was complete by its state alone, and nothing changed that state when its pulls failed.

The block store now probes its disk every 15 s and after each error. While the probe fails, the peer is a partial holder of its buckets, so the others replace it as
they would a killed one; it takes no bucket or fragment, and `status` names it. A member that has no space for a block which another member has is *behind*:
`status` does not count it, and it recruits a replacement. Demoting it at once was rejected, because on a full cluster every member would resign.

A second tester broke the first version three ways (`TestScenarios/disk_failures`). If all holders' disks failed for a while, all resigned and the bucket never returned; now the last stays a member
(`TestBucketsOutlastAFailureOfEveryDisk`). A disk that passed the probe but failed every real write went unnoticed; repeated write errors now count too, for 5 minutes (`TestPeerWhoseSegmentWritesFailIsReplaced`). And the
drain of such a peer never ended; it is refused.

Cost: one small sync per peer every 15 s. A disk that fails for over a second and recovers has to copy or verify its buckets again.
