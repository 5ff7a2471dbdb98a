# After a ring restore, a revoked peer without storage was listed as enrolled

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestRepeatedRevocationEndsTheEnrollmentOfAStoragelessPeer` in internal/enrollment

The peer had been revoked since the backup. `ring nodes` showed it as enrolled, beside a revoked key without a name, and its name stayed in use. The key was revoked.

The repetition of lost revocations looked for the key only among the nodes with storage. It now lists both kinds. Cost: one more listing after a restore.
