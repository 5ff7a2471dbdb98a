# A process that maps a file up to the size from `fstat` can get `SIGBUS` while a local writer extends it

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/mapper_gets_no_sigbus_beside_an_extending_writer`

Beside a writer of 700 bytes every 3 ms, 15 of 22 such readers died within two seconds. None did on a local disk. No saved byte was wrong.

The cause was not traced. The peer probably reports the size of a write that the kernel has not finished. The kernel passes that on to `fstat`, but keeps its own smaller size for the mapping.

Storing the last byte in the kernel before each such `fstat`, which raises its size, was built and passed the test in 2 of 2 runs. It was not kept without an independent check: that `stat` commits pending appends,
waits for a slow write's page, and drops the last page, after which [followers have read zeros](follower-of-a-cached-append-reads-zeros.md).
