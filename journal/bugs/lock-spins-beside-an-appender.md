# A non-blocking lock spun for 30 s and failed beside a busy appender

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/lock_returns_beside_a_busy_appender`

`flock(LOCK_NB)` on an outdated descriptor gave `EIO` after 30 s while another local process appended in a loop.

`moveFile` committed the pending appends, saw that this peer had committed, and started again. There were always new appends.

It now reads the current version again while it still excludes writers. Cost: they wait for that one read.
