# Truncations by several local processes that append to one file can keep bytes that a local disk would drop

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/local_writers/unsaved_appends_do_not_survive_a_later_ftruncate`

One process opens with `O_APPEND|O_TRUNC` and writes. Another appends, truncates to 0 and appends `444`. After all closes the file has `444111222`.

Of 300 random sequences of truncations, appends and allocations by three processes, 134 differed from a local disk. Some are the overlapping saves that the manual describes, or [a pending append](pending-append-survives-a-truncation.md); they were not classified, and no fix was tried.
