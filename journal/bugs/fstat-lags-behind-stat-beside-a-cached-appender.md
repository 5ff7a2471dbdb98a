# `fstat` can give a smaller size than the preceding `stat`, beside a local writer that set `O_APPEND` after its open

- **Status:** open
- **Rank:** 2
- **Found by:** CI, and an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/fstat_reaches_the_size_of_the_path_beside_a_cached_appender`

Readers on the writer's mount called `stat` on the path and then `fstat` on their descriptor. The second size was smaller in up to 47 of
54,000 rounds, and in 4 of 42,500 with 0.3.0. The sizes agree afterwards. With `O_APPEND` in the open, no round was wrong in 12 s.

The cause is not traced, and no fix was attempted, for lack of time.
