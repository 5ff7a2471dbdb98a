# The bytes of an append whose `close` had timed out were nowhere after a crash

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/waiting_changes/failed_append_is_listed_after_crash`

`close` returned `EIO` 5 s before the bytes reached the spool, so a crash of the peer in between left nothing to list.

Only the asynchronous release spooled them.

The opener's close now spools appends that no other descriptor has made, before it returns. Cost: duplicates of that descriptor fail from then on, as after any failed save.
