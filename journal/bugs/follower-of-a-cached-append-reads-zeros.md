# A local follower read zeros in place of appends, if their writer had set `O_APPEND` after its open

- **Status:** fixed
- **Rank:** 2
- **Found by:** a failure of its own test in CI
- **Test:** `TestScenarios/guarded_files/follower_reads_no_zeros_after_append_is_set_by_fcntl`

GNU make sets `O_APPEND` on its standard output, so those appends pass through the page cache. Their offset is final only at their commit, and the
[fix of torn appends](append-torn-or-misread.md) therefore dropped their pages in the background. That could fall between the kernel's copy of the
next write into the last page and its request. A follower then fetched that page again without the new bytes, and read its zeros once the size had grown.
The test rarely saw this. With shorter pauses between its writes, which it now has, it failed in 5 of 12 runs.

Those pages are no longer dropped. While the file has a local reader that uses the page cache, such an append is committed before its call returns, and a commit that moved it changes
the attributes, which drops the pages. Without a reader, the next open drops them. Dropping them inside the call was rejected, because the kernel may hold their locks.

Cost: beside such a reader, even an idle one, or through a read-write descriptor, each such append takes a commit. An independent tester (a model) measured 170 appends of 80 bytes a second instead of 7,000.
It also made [a rarer case](follower-misreads-cached-appends.md) with a second workstation worse. The fix stays, because the zeros needed only one workstation.
