# An unlock, the `close` of a locked file and `F_GETLK` got `EIO` in a short outage of the ring

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_calls/unlock_succeeds_in_a_short_outage` and the two cases after it

With a ring majority down for 7 s, they failed after 4 s, although everything was saved. Requests for locks fail once an outage is known, and only the calls that [take a lock](blocking-lock-fails-in-a-short-outage.md) repeated them.

`F_GETLK` now waits through the outage too. An unlock or `close` still waits for its saves, but does not report that the release has failed, since the peer repeats that in the background.
Repeating the unlock inside the call could release a lock that another thread has taken meanwhile.

Cost: after such an unlock, other workstations see the lock until the repetition has committed.
