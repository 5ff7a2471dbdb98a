# `bench ring` did not finish its restart and catch-up phases beside a slow member

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowFollowersNeitherRelayNorDelayCommitsUntilTheyRecover` in internal/ring checks the status. The wait itself was checked only by the run below

Both phases keep their load until every member is in sync, and a [slow member](../slow-members.md) is not in sync until the load ends. With another follower stopped two thirds of the time,
`bench ring --callers 64 --identities 1500000 --phases catch-up` measured 2.9 s at d4a30f0. With slow members it had not finished after 50 s, and its timeout is ten minutes.

The benchmark now accepts a slow member that votes and has applied every earlier commit. That run then measured 4.7 s, beside 10,800 commits a second instead of 3,900 (one run each).

Cost: if the leader finds the restarted member itself slow, the measured time excludes its return to the in-sync set.
