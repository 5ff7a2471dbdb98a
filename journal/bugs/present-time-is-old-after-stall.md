# At the end of a stall of the ring, "2s ago" named an older tree, and a past time was "in the future"

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/histories/when_resolves_at_the_end_of_a_ring_pause`

When a workstation's clock and the ring's last entry differed by over 2 s and a majority answered, the peer took that entry's time for the present. After a stall it is as old as the stall.

The peer now has the leader append an empty entry, and takes the time of that. Cost: one log entry for each time that a workstation with a wrong clock resolves.
