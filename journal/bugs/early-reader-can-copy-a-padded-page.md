# A reader that opened a file before it began to grow can read zeros in place of an append, if it is preempted within that read

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [zeros beside another reader](follower-reads-zeros-beside-another-reader.md)
- **Test:** `TestScenarios/kernel_caches/followers_that_precede_a_local_appender_read_no_zeros`, which needs that preemption and may pass

Six followers that spin on one core, beside a local appender at full speed, got zeros within 20 s in 3 of 3 runs. The saved file is right. Read-only descriptors of a name with the log rule are not affected from Linux 6.6 on, nor those that were opened later.

The cause was not traced. The kernel's read takes a page, then the size, and then copies. If the page is dropped and the size raised between the first two steps, it copies the old page's padding.
The peer learns nothing of that read, and cannot fill the page in first: a store beyond the size raises the size before it copies.

Dropping the page before the size is reported was built and kept, and leaves this. Only a descriptor that bypasses the page cache is safe, and an open does not show that its file will grow.
