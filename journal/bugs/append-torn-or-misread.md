# One appended record was split by another workstation's, or read at the wrong offset

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/append_through_read_write_descriptor_is_not_split`, `TestScenarios/applications/large_appends_are_not_torn`, `TestScenarios/interleavings/reader_beside_a_read_write_appender_gets_the_saved_lines`, `TestLogsAreLive` in test/posix

Through `"a+"`, 28 of 39,999 records of 3,000 bytes had another workstation's bytes inside them, and readers got local lines in place
of a colleague's. Through any descriptor, 8 of 39 records of 3 MB were split.

A readable appender used the page cache, so the kernel stored its bytes at an outdated size and split the call at a page boundary. It
also splits a call at 1 MiB and at 256 segments. A commit could fall between the requests.

Every descriptor that is opened to append now bypasses the page cache. The mount reads the call's length from `/proc/TID/syscall` and
joins its requests before the buffer sees them (internal/mount/append.go). That also covers `O_APPEND` set by `F_SETFL`. Postponing the
timer after a full request was rejected: readers, closes and `O_SYNC` commit too, and `dd bs=1M` would never be committed.

The first attempt joined a longer call in pieces and ignored `RLIMIT_FSIZE`, so its last piece never filled; and a reader cached zeros between the
requests of a cached append. Longer calls now pass through, a call that ends early is passed on by a timer, and those pages are dropped.

Cost: an append of 256 bytes or more reads `/proc`; one of 1,000 bytes took 71 µs instead of 41, in one run on a busy machine. Reads through
`"a+"` are not cached by the kernel, and before Linux 6.6 a shared mapping of such a descriptor fails with `ENODEV`. A call is [still
split](huge-append-is-split.md) beyond 128 MiB, the limit of unsaved memory, and where its length is hidden: io_uring, or a peer without the right to trace the caller.
