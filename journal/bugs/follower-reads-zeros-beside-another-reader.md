# `tail -f` and `cat` of a growing file read zeros in place of appended lines, if another process used it too

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/followers_of_a_remote_log_read_no_zeros` and the two cases after it, `TestLargerSizeIsReportedOnlyAfterThePaddedPageIsDropped` in internal/openfile

One workstation appended for 30 s. On another, each of three `tail -f` and two `cat` loops got 19,000 to 56,000 zero bytes. A local appender did the same. The saved file was right.

The kernel pads the last cached page with zeros. When one process's request brings a larger size, the kernel sets that first and drops the pages afterwards. Another reader copied the padding in between.

The peer now drops that page before it reports the size (internal/openfile/growth.go). A reader can [still hold the page](early-reader-can-copy-a-padded-page.md) then, so from Linux 6.6 on, a read-only open also bypasses the page cache if the name has
the log rule, the file has a local appender, or it has grown while it was open. That also lets a follower remove a file whose extension another process has read first: the peer had not seen the follower's own read, and refused with `ESTALE`.

An independent tester (a model) showed that such a follower then read local appends sooner in a pause of the ring, after which its file kept their order and followed no more. A follower of a file that another workstation has appended to now
stops before them (`TestScenarios/kernel_caches/follower_beside_two_appenders_goes_on_after_a_ring_pause`). A new reader in that pause still gets them, with that result.

Cost: each `read` through such a descriptor is a request to the peer, which still caches the blocks.
