# The children of a shared `fcntl` holder, and appends to a log that was opened under a lock, committed after that lock had expired

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/expired_shared_record_lock_fences_a_child`, `TestScenarios/lock_limits/expired_lock_fences_an_append_to_a_log`

A workstation was paused until another had the lock. The former holder could then still record a frame as finished in `done.log`, while its output was refused.

Both exemptions were wider than their reasons. Every lock but a shared one of SQLite now fences its holder's children. An exclusive lock fences the appends to each log that is opened under it. [The rest](some-changes-outlive-a-lost-lock.md) is still exempt.

Cost: after an expiry those children get `EIO` until their ancestor closes the locked file. Such a log does not get the job's last lines; those that were waiting for their commit are in `pumalo conflicts`.
