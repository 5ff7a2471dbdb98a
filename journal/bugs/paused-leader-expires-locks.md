# A 22 s pause of a majority that included the leader expired healthy workstations' locks

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/lock_survives_a_22_second_pause_of_a_majority_with_the_leader`

The resumed leader kept its term, and its first entry added the whole pause to the elapsed time that decides every expiry. No workstation could have renewed meanwhile.

One entry now adds at most 2 s; an idle leader appends one every 500 ms. Cost: on a ring whose commits take longer than that, locks and versions expire later.
