# A `chmod` reached `stat` under `.pumalo/at/` up to 30 s late

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestScenarios/workflows/chmod_reaches_a_cached_stat_of_the_past`

The kernel shares its entries between users. Under `.pumalo/at/` they lasted 30 s, during which a colleague got the size and times of a file that someone had looked up. Opening it was refused at once.

They now last 1 s, as on a pinned mount. A task with over 7,200 cached files is still [polled more slowly](chmod-reaches-a-task-late.md), as docs/history.md states.

Cost: repeating `stat` on 2,000 files after 2 s took 0.96 to 1.07 s instead of 0.90 to 0.93 s, in three runs each on a busy local cluster.
