# After a ring restore, `ring revoke NAME` exited 0 and the machine kept its access

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/revocation_after_a_restore_ends_the_access_of_a_reinstalled_peer`, `TestRevocationAfterARestoreCoversForgottenKeys` in internal/enrollment

The machine had been reinstalled since the backup, so the restored ring bound its name to the old key. The command revoked that one and released the name, which the new key took
at its next check-in.

In a restored ring the command now also records the name. A key that checks in under it without a record predates the restore, and is revoked. That covers a machine that enrolled
after the backup and is switched off. Comparing certificates' dates with the revocation was rejected: they have whole seconds and come from different clocks. No cost.
