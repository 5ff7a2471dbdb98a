# A `chmod` reaches `stat` under `.pumalo/at/`, and the files of a very large task, up to 30 s late

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestScenarios/workflows/chmod_reaches_a_cached_stat_of_the_past`

The kernel shares its entries between users. Under `.pumalo/at/` they last 30 s, during which a colleague gets the size and times of a file that someone has looked up. Opening it is refused at once.
A task with over 7,200 cached files is [polled more slowly](chmod-reaches-a-task-late.md), because 600 of the largest would otherwise ask the ring for 13 million pointers a second.

An attempt gave the entries under `.pumalo/at/` a timeout of 1 s, as on a pinned mount. The test passed. Repeating `stat` on 2,000 files after 2 s took 0.96 to 1.07 s instead of 0.90 to 0.93 s, in three runs each on a busy local cluster.
It looks sound, but came too late for an independent test, and is not included. Nothing was tried for large tasks.
