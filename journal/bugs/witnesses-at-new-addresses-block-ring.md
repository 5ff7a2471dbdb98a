# Witnesses that returned at new addresses did not unblock a running majority

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/four_members_commit_when_the_witnesses_return_at_new_addresses`

After a power cut, four of five members ran and could not commit, and `status` asked for witnesses that were running.

The leader called each witness only at the address in the in-sync set. It now alternates between that and the address that the peer last announced. A witness
checks its name in each request, so another machine cannot answer for it. No cost.
