# A change in a directory that several workstations use failed with `EIO` in a short outage of the ring

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestForwardedOperationsWaitThroughAnOutage` in internal/namespace

`mkdir`, `rmdir`, `unlink` and exclusive opens failed 4 s into an outage of 8 s. It is what remained of [a save that gave up](save-gives-up-in-a-short-outage.md).

Once the directory's batcher had given no answer, the failure of the peer's own attempt was an unknown outcome, which nothing repeats. The peer now waits for the ring while it still has the
request ID, so the change applies once. No cost.
