# `ring recover` accepted a member whose disk was lost, and `ring status` pointed to it

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/recovery_on_the_member_that_status_suggests_keeps_the_survivors_commits`, `TestRecoveryRefusesAMemberThatHasLostItsLog` in internal/ring, `TestDamageBeforeTheLastWriteMarksTheLog` in internal/ring/raftlog

Three of five disks were lost, and the emptied members downloaded a survivor's state. All five showed one commit index. Recovery on an emptied one lost the last acknowledged save, which
was only in the survivors' logs. On a survivor with one flipped bit in its log, it lost 39.

The advice compared applied commit indexes, `Recover` ignored that a log was damaged, and damage in the last segment always passed for a torn write.

`ring status` now names the member with the newest intact log. `ring recover` refuses a damaged one in a ring of several, unless `--accept-incomplete-log` is given. An invalid record that
a later write follows marks the log as damaged.

Cost: the only member of a ring needs `ring recover` after such damage, where it used to drop the commits silently.
