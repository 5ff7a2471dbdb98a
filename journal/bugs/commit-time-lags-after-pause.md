# After a pause of the ring, `--at TIME` showed saves that began after TIME

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/histories/past_time_in_a_ring_pause_shows_no_later_save`, `TestCommitTimeCoversAPause` in internal/ring

After all members were paused for 7 s, commits had times 3.3 s before their saves began.

Commit time runs at half speed while it is ahead of the median clock. After a pause the other members' samples had expired, or were sent before it and looked fresh, so the
leader added only half of the pause.

Commit time now runs at full speed up to the leader's own clock, and one entry loses at most a second. The leader's clock still cannot step it forward. Cost: a commit time that
is ahead does not return while the leader's clock is further ahead.
