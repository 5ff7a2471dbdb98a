# `status` said "No problems." right after a revocation, so the documented procedure made files unreadable

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/revoking_two_peers_after_each_no_problems_loses_no_file`, `TestFindProblems` in internal/health

Peers learn of a revocation at their next check-in, so the revoked ones still answered and counted as holders. Three rounds of "revoke two and wait" ended within a second.

`status` now reads the revoked keys from the ring, and lists a problem while such a peer answers. Once it no longer does, its buckets are under-replicated.

Cost: one more ring query for each `status`.
