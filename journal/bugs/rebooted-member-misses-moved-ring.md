# A rebooted ring member never returned if all others had moved while it was off

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/administration/rebooted_member_returns_after_all_others_have_moved`

It stayed `verifying`, and asked for members that were running. It polled only the addresses in its stored membership.

While its polls lack answers, it now also asks the configured addresses, and whoever sends it Raft messages, for a newer membership. No cost.
