# Two users on one workstation whose worker threads leave writes unsaved after a whole-file `fcntl` lock get `ESTALE` at the later `close`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/workers_of_two_users_update_a_file_under_a_record_lock`

Each process locks `counter.lock`, has a worker write `counter` through a descriptor that stays open, and unlocks without a sync. The later `close` fails, and its bytes are in `pumalo conflicts`. Sync before the unlock.

It worked in release 0.3.0. By reading, it is the cost of [no longer joining the unsaved writes of such holders](record-lock-holders-publish-each-others-writes.md), which published half an update with no error.
An unlock [does not save a worker's writes](unlock-by-threads-saves-no-other-file.md), so each user's are a save of their own from one base. There was no time for an attempt.
