# One member that restarted at a new address with its data took the whole cluster down at a later election

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/ring_survives_a_member_that_changed_its_address_and_kept_its_data`

Members reply to a message's sender address, so Raft worked and the member could be elected. Clients use the membership's address, and found no leader.

Such a member now refuses to start and names the remedy, unless the listed address still leads to it. Committing the new address was rejected: members of an earlier
release would apply that entry differently. No cost.
