# A process that mapped a file up to the size from `fstat` got `SIGBUS` while a writer extended it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/mapper_gets_no_sigbus_beside_an_extending_writer` and the four cases after it

Beside a writer of 700 bytes every 3 ms, 15 of 22 such readers died within two seconds. None did on a local disk. Appends, also another workstation's, and `copy_file_range` did the same. No saved byte was wrong.

The kernel discards attributes that overlap an extending call or a notification, but passes them on to `fstat`. Its own smaller size then limited the mapping.

A `stat` by a process that has the file open now waits until the kernel has the size too (internal/mount/kernel_size.go). The peer reads that size through the caller's descriptor in `/proc`, and makes the kernel fetch the attributes again.

| Attempt | Result |
|---|---|
| Store the last byte in the kernel, which raises its size | The test passed, but `stat` committed pending appends and dropped the last page, after which [followers have read zeros](follower-of-a-cached-append-reads-zeros.md) |
| Store no bytes at the end | The kernel did not raise its size |

Cost: the first `stat` after each extension reads `/proc`, unless it is the writer's own. It waits for the extending call, for at most 5 s; a mapping can still end beyond the size of a call that takes longer.

Beside an appender whose `O_APPEND` was set after its open, the case maps only the size from `fstat`, because [that of the path can be larger](fstat-lags-behind-stat-beside-a-cached-appender.md).
