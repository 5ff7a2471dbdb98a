# A blocking lock got `EIO` a few seconds into an outage of the ring

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/waiting_changes/blocking_lock_waits_through_a_short_outage`

One of six contending `flock` calls failed after 4 s without a majority, although `timeout` was 30 s.

A blocking lock first tries, which waits through an outage, and then joins the queue, where it waits without a limit. The step between them failed as soon as the outage was known.

That step now waits for a majority like the first, and is repeated. The first version also took an orderly stop for an outage, so that a waiter got `ECONNABORTED`
(`TestScenarios/waiting_changes/lock_waiter_gets_enotconn_when_its_peer_stops`). There is no cost.
