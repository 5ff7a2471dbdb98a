# A writer of over 262,144 separate ranges overwrote another process's bytes between them, and many writers took memory without a limit

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/many_strided_writes_keep_the_bytes_between_them`, `TestScenarios/writes/two_writers_of_540_000_interleaved_records_keep_all`, `TestScenarios/writes/interleaved_writes_of_200_descriptors_take_bounded_memory`, `TestRangeLimitFailsTheWrite` in internal/openfile

**How it showed.** Two processes wrote alternating records and closed; 252,145 of 1,080,000 records were zeros. With 200 descriptors, 240,000
interleaved bytes grew the peer by 955 MiB.

**Cause.** At the limit the ranges were joined into one, whose gaps were then saved from an outdated copy. The order of writes was kept for each pair of writers,
whether or not they overlapped.

**Fix.** Ranges are joined only for a file's only writer, while its view is the current version; any save that this view does not show then makes
it stale. Order is kept once for each writer, and only where writes overlap. Beyond 4,194,304 ranges on a workstation, a writer with over 1,024 of them fails with
`ENOSPC`, and its bytes are listed.

**Cost.** That error, for programs that share a file and scatter millions of writes without an `fsync`.
