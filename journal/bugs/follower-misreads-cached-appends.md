# A local reader can miss or repeat lines of a log that two workstations append to, if it opened that first and the local writer set `O_APPEND` after its open

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/follower_reads_the_saved_lines_of_a_cached_and_a_remote_appender`

GNU make does that to its standard output. The follower read 39 to 92 of 2,000 lines wrongly. The saved file is right, and so is a new open. Open the log with `O_APPEND`, as `>>` does, or give it a name with the log rule.

Such a descriptor uses the page cache. The kernel chooses the offset and copies the bytes there before it sends a request, and a reader of that page sends none. So nothing that the peer does during the write is early enough.
One of the two must bypass the page cache, which is decided at its open, and `fcntl` is not reported.

Two parts are fixed, with the other cases of `TestScenarios/kernel_caches`:

- A reader that opens the file after the writer, as in `make >build.txt & tail -f build.txt`, bypasses the page cache, from Linux 6.6 on. Those appends then no longer take a commit each.
- An idle reader no longer keeps the local order when a commit takes over a second. The appends count as read only once it calls `read`. A `splice` or a mapping that reads them during such an outage is not noticed.

What is left is a reader that came first, or between the writer's last positioned write and its first append, and a read-write descriptor on either side.

| Attempt | Result |
|---|---|
| Drop those pages in the background | 27 to 48 wrong lines, and [followers read zeros](follower-of-a-cached-append-reads-zeros.md) |
| Commit before the call returns | Kept. It ended the zeros, but not this |
| Let a write-only open beside a reader bypass the page cache | The test passed, but ordinary writers were harmed, so it was dropped. A busy mapping of the same page undid 30 to 41 of 1,000 writes. With that repaired, followers of an extending writer [read zeros](early-reader-can-copy-a-padded-page.md) in 1 of 2 runs, and in none before |
