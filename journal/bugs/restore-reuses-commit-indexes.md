# After a ring restore, `@INDEX` of a lost commit showed another tree, and a second restore reused indexes

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/index_of_a_lost_commit_gives_no_other_content`, `TestScenarios/operations/publish_is_refused_after_a_second_restore`, `TestRestoredRingRefusesTheIndexesAndTimesOfLostCommits` in internal/ring, `TestExportOfAnOlderBackupDoesNotReplaceSavesOfANewerOne` in test/operations

A pinned mount came back with older files. After a second restore, `publish` took an export from the first for newer than a colleague's save, and overwrote it.

A restore added 10¹⁰ to the commit index and recorded nothing, so every skipped index and time resolved to the backup's last commit, and two restores of one backup
started at the same index.

The state now lists its gaps, and reads inside one are refused. The check is left out of transactions, which a member of an earlier release must apply alike. The
new index is also the Unix time in microseconds. No ring commits a million times a second, so that exceeds every earlier restore's indexes, and it stays
below 2⁵³ for JSON readers. A gap that grows with the backup's age was rejected: it orders restores of one backup, but not of a restored ring's backups.

The first fix took the larger of the clock and 10¹⁰ above the backup. A tester then restored a restored ring's backup twice: that sum was ahead of the clock for
almost three hours, so both got the same indexes. The clock alone now counts once a ring's indexes follow it. An export from a restored ring that another restore has
replaced can also lack commits with lower indexes, so `publish` no longer trusts such an index.

A pinned mount of a lost commit then answered `ENOENT` for every path, so that `unmount` could not find it. It now answers `EIO`, as for an expired one
(`TestScenarios/administration/pinned_mount_of_a_lost_commit_denies_no_file_and_can_be_unmounted`). Making the ring's error "expired" instead would have made `publish` refuse the lost files as deleted.

Cost: indexes have 16 digits after a restore, and a later restore within three hours skips fewer than the promised 10¹⁰; never reusing an index outranks that. Times between
the backup and the restore are refused even if nothing was committed then. The order of restores needs a right clock.
