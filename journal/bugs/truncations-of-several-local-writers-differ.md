# Truncations by several local processes of one user could lose bytes, or keep bytes that a local disk drops

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestLocalWritersMatchALocalDisk` in internal/openfile, `TestScenarios/local_writers/unsaved_appends_do_not_survive_a_later_ftruncate`, `TestScenarios/local_writers/append_follows_an_unsaved_write_through_an_older_inode`, `TestScenarios/local_writers/append_survives_a_truncating_descriptor_that_writes_after_another_save`, `TestScenarios/local_writers/truncating_open_empties_the_earlier_writes_of_a_save_that_closes_first`

**How it showed.** 134 of 300 random sequences of three processes differed from a local disk. A new differential test reduces each difference to a minimal sequence. Most are
overlapping truncating saves, of which one is published whole, as promised. The others had these causes:

| Cause | Fix |
|---|---|
| [A pending append of another inode](pending-append-survives-a-truncation.md), and [a withdrawn write](truncation-of-an-empty-file-keeps-a-write.md) | See there |
| Appends and allocations took the size from their inode's view. That lacks the changes through another inode and has those of a rival save, so an append overwrote bytes or left a hole | A change set that meets either keeps track of the size itself (internal/openfile/end_offset.go) |
| A truncating descriptor that another save had superseded stopped following saved appends, and its next write erased them | It goes on following, and only its own change revives it |
| A truncating open was dropped for a save whose writes were all earlier, if they were on different inodes | The order of the changes decides, as on one inode |
| An `O_APPEND\|O_TRUNC` descriptor followed a logger's appends but not its truncation | It follows both |
| A write over bytes that another set had withdrawn got no sequence number, and that set zeroed it | It gets one |
| A synced truncating descriptor continued a rival's whole save, on the same inode or with equal empty content | It continues its own version |

A first version reset an emptied appender's size to its own changes, and so overwrote a third process's unsaved write (`TestAppendFollowsAnUnsavedWriteAfterARivalTruncation`). [4 of 5,000 sequences still differ](third-writer-beside-overlapping-saves.md).
On a real mount, 1,199 sequences gave the same files as on the test's fake kernel, and its reference agreed with ext4 on all of them.

**Cost.** A change set beside one on another inode has its own editor, so its writes are applied twice. A truncating descriptor that writes nothing now empties a save whose writes all preceded its open, as on a local disk.
