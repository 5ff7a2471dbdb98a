# A process did not read its own write while other local processes read and wrote the same page

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/process_reads_its_own_write_beside_other_writers_of_the_page`

Seven processes each incremented a counter of their own in one file, with `pread` and `pwrite`. About 3 of 100,000 increments were lost, with no error.

The order was inferred, not traced. The kernel copies a write into the page before it sends the request. Another process's new attributes dropped that page, and its read was served before the write. The writer's own request for the attributes
would have dropped the page again, but the kernel discards an answer that overlaps another write.

If another thread has read since the last write, the peer now drops the pages itself before the next `read` (internal/openfile/overtaken_writes.go).

It does not do so for a second after a write has extended the file. Such a drop could fall within the next extension, and [a follower would read zeros](follower-of-a-cached-append-reads-zeros.md). In a file that keeps growing, the race therefore remains possible. It also remains [beside a mapping](mapping-undoes-a-write-to-its-page.md).

Cost: one notification, and one more request for the attributes, for each such write.
