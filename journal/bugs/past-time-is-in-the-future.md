# While a ring member replayed its log, a past time was "in the future" and `.pumalo/at/TIME` did not exist

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/past_time_resolves_while_members_replay_their_logs`

A member took the time of an entry that it had just applied for the present, which is wrong during a replay or catch-up. The client took the refusal as final.

Only a leader now calls a time future, by the median of a majority's clocks. Any other member answers that it does not know yet. Cost: without a majority, a future
time is reported as unavailable.
