# A peer that was downgraded while stopped, just as the format level rose, still worked with versions that it could not read

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestDowngradedPeerCannotUseTheRing` in internal/enrollment

Its `gc --ignore-missing-blocks` would have deleted their data.

It had not saved the new level, so it started. The members refused only its check-ins.

A member that has refused a peer's check-in now refuses its other requests too. The released programs cannot be kept from starting.

Cost: one map lookup for each request. A member that restarts accepts the peer until its next check-in, about 5 s later.
