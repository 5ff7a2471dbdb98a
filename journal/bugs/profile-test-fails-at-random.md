# A test of prefetching failed now and then, which made CI refuse other fixes

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestSmallFilesAreLoadedWholeOnceTheRangesDiffer` in internal/profile

The test bounded the simulated time of one load by 80 ms, and runs take 39 to 85 ms. The product was not at fault: every
byte was right, and no promise bounds this time. Three neighbouring tests came within 3 ms of their bounds.

The first repair took the random placement of blocks for the cause, and applied the same bounds to the median of seven
clusters. That settled the neighbours, but this test failed again, with a median of 80 ms. Its time also depends on whether the
reader's goroutine overtakes the prefetching one, and so on the machine's load. By the code, one that always does waits
once for about every third file, which makes about 85 ms. The bound is now 120 ms. With whole loads disabled, runs take 192 to 244 ms and the test fails.

Three tests also required that every file is prefetched, but a task can read its first file before its profile arrives, and
that file is then skipped. They now exempt the first two files.

These tests are less strict than before, and take seven times as long. An independent tester (a model) found the median and the
exemption justified; nobody else has checked the bound of 120 ms.

A search for other thin margins logged both sides of every numeric assertion in repeated runs of the unit tests. It found
`TestRepairFromTheLastCopyExceedsTheRate`, which took 31 to 96 s of its 100 in 84 runs, because it included third copies,
which rightly go at the configured rate. It now allows 50 s for the second copies, and 100 s more for the third.
