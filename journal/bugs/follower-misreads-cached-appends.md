# A local reader can miss or repeat lines of a log that two workstations append to, if the local writer set `O_APPEND` after its open

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/follower_reads_the_saved_lines_of_a_cached_and_a_remote_appender`, `TestScenarios/kernel_caches/idle_reader_gets_the_saved_order_after_a_cached_append_during_a_ring_pause`

GNU make does that to its standard output. The follower read 64 to 92 of 2,000 lines wrongly. The saved file is right, and so is a new open. Open the log with `O_APPEND`, as `>>` does.

Such a descriptor uses the page cache, so the kernel stores each append at the size that it knows, and a reader can get it there before the commit has moved it. If that commit takes over a second, even an idle reader keeps the local order.

Dropping those pages in the background left 27 to 48 wrong lines, and [made followers read zeros](follower-of-a-cached-append-reads-zeros.md). Committing before the call returns ended the zeros, but not this.
Letting an idle reader follow a slow commit was rejected, because `splice` and mappings read the pages without a request, and would get a mix.
