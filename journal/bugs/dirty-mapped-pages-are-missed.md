# An unlock or a rename published old bytes, `cp` copied zeros, and `futimens` was undone, while a mapping had dirty pages

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/unlock_saves_mapped_writes`, `TestScenarios/caveats/rename_saves_mapped_writes`, `TestScenarios/applications/sparse_copy_includes_mapped_writes`, `TestScenarios/clients/time_set_after_a_mapped_write_is_kept`

**How it showed.** The next holder of a lock read the old counter. A rename put a file of zeros over a good one. `cp` and `tar --sparse` copied 8 MiB of zeros from a
file that `cat` read correctly.

**Cause.** The kernel writes dirty pages back before `fsync` and `close`, but not before an unlock, a rename, a link, `SEEK_DATA` or a change of times.

**Fix.** The peer invalidates the pages first, which writes them back. An unlock does so for the files that `/proc` shows its caller to map, so a database without
a shared mapping keeps its cache. A file that is open read-write reports at least one block, because `tar` does not read one without.

**Cost.** Those calls drop the file's page cache. An unlock reads its caller's list of mappings if that has a file open read-write.
