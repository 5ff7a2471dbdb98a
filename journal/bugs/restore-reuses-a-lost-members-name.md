# `init --backup` accepted the name of a lost member, whose key then could not be revoked

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestDeployment` in test/operations

A reinstalled machine has the old name by default. The ring kept the lost key under that name, never recorded the new one, and `ring revoke` refused because the name was a member's.

The command issued a key without looking at the backup's enrollments. It now refuses a name that is enrolled there, and leaves nothing that prevents a repetition. No cost.
