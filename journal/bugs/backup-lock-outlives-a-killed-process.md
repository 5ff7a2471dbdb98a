# A killed backup command kept its lock until its parent had waited for it

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestLockOfAKilledProcessEndsBeforeItsParentWaits` in internal/backup/repository

After `timeout -s KILL`, the next commands failed for seconds, although the manual says that the lock ends at once. Signal 0 succeeds for a zombie, so the check now also reads the process's state. No cost.
