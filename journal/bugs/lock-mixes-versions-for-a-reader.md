# A reader got half of each version after another local process took a lock

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/sendfile_mixes_no_versions_after_a_lock`, `TestScenarios/writes/copy_file_range_mixes_no_versions_after_a_lock`, `TestScenarios/writes/read_write_descriptor_mixes_no_versions_after_a_lock`, `TestBaseAdvancesOnlyByItsOwner` in test/posix

`cp`, `sendfile` and reads on `O_RDWR` returned 1 MB of the old version and then 1 MB of the new, with no error.

A lock replaced the shared pages, and relied on each reader failing at its next GETATTR. The splice path sends none, and descriptors that could write or had ever
locked were exempt.

A lock now waits for every read-only descriptor of another process that has never locked, and fails after 10 s. The other readable descriptors
get `ESTALE` from `read` and `copy_file_range` until they lock, unless all new saves are their own user's on this workstation. Waiting for those too
would fail any group of workers that open a file long before they lock it; their mappings and `sendfile` share the moved pages. An idle SQLite connection,
recognized by `O_NOFOLLOW` and the locked byte, is waited for only in its first second, and a reader at the end of the file, like a viewer or `tail -f`, for one second.

Cost: a lock on an outdated descriptor fails beside a reader that stays before the end of the file, where that reader failed before.
