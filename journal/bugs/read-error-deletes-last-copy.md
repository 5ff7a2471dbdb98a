# A passing read error deleted an intact last copy for good

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/last_copy_survives_transient_read_errors`, `TestUnreadableLastCopyIsKeptAndNotDenied` and `TestUnreadableCopiesAreReplaced` in internal/replication, `TestOnlyLastingReadErrorsDropFragments` and `TestReadErrorAtStartKeepsTheSegment` in internal/archive/fragmentstore

With two holders lost, 2 s of `EIO` on the third made 20 of 20 files unreadable, also after a restart.

`Get` treated an I/O error as a hash mismatch, and wrote a deletion record.

Such a copy now stays, but is not confirmed to anybody, and does not let a read end with "not found". A loop reads it again, or replaces it from another peer or the archive.
The fragment store had the same mistake, and at start even wrote an empty index over a segment that it could not read. It now drops only what stays unreadable for 10 minutes.

Cost: an unreadable last copy keeps its segment from being compacted until the block is collected.
