# A test of prefetching failed now and then, which made CI refuse other fixes

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestSmallFilesAreLoadedWholeOnceTheRangesDiffer` in internal/profile

The test bounded the simulated time of one load by 80 ms. That time depends on the random placement of blocks and on
the random overlay: 40 runs gave 39 to 84 ms, with a median of 46. Three neighbouring tests came within 3 ms of their
bounds. The product was not at fault: every byte was right, and no promise bounds this time.

The four tests now apply the same bounds to the median of seven clusters, and check content on each. With whole loads
disabled, the median is 212 ms and the test fails. They take seven times as long.

Repeating them showed a second mistake: three tests required that every file is prefetched, but a task can read its first
file before its profile arrives, and that file is then skipped. They now exempt the first two files.

An independent tester (a model) found both changes justified, but less strict: three of seven clusters may exceed a bound,
and two files need not be prefetched.

A search for other thin margins logged both sides of every numeric assertion in repeated runs of the unit tests. It found
`TestRepairFromTheLastCopyExceedsTheRate`, which took 31 to 96 s of its 100 in 84 runs, because it included third copies,
which rightly go at the configured rate. It now allows 50 s for the second copies, and 100 s more for the third.
