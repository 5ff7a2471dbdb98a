# A ring restore readmitted machines that were revoked since the backup, and a repeated `join` forgot the revoked keys

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestRevocationSurvivesJoinAndRestore` in test/operations

A restore rewound the ring's list of revocations, and nodes only ever read that list. `join` wrote new credentials with an empty one.

Each node's `revoked.keys` only grows, so it is the better record. A member or peer that knows a key which the ring lacks now commits its revocation again, which also
releases the name. `join` keeps the file's keys and format level.

Cost: none in normal operation. After `init --backup` on a new machine, a revoked one can connect until the first peer has checked in.
