# With a member down, the last running follower could leave the in-sync set as slow

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowFollowerStaysInSyncIfNoOtherFollowerRuns` in internal/ring, `TestTwoActiveVotersAreNeverSlow` in internal/ring/slowness

The manual says that one follower always stays in the in-sync set. The leader called at most all but two *voters* slow, and a member that had stopped before the load began was never slow.
So on a ring of three with one member down, a slow follower left the leader alone in the set. If the leader had then failed, the current tree would have been unreadable. No answer was wrong.

Now two of the voters that are connected and answer are never slow.

Cost: commits wait for that follower's confirmation. On a ring of three the majority needs it anyway.
