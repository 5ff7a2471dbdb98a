# LevelDB could not reopen a database after another workstation had tried to open it

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_calls/unlock_succeeds_after_the_diagnostic_log_was_removed`

Each attempt to open a database rotates its diagnostic file `LOG`, so two of them removed the holder's. The holder's unlock then failed with `ESTALE`, and LevelDB kept its own record of the lock for the life of the process.

An unlock [saves the writes made under the lock](lock-ends-before-guarded-writes.md), and reports their refusal. Logs are exempt, but `LOG` did not have the log rule.

An unlock no longer reports a stale save of a write-only descriptor named `LOG`. That descriptor still does, and the save is listed. The refusal of any other file is reported as before, because the unlock acknowledges those writes.

Giving the name the log rule passed the test too, but patterns ignore case, so every file named `log` would have been published while it was written. No cost.
