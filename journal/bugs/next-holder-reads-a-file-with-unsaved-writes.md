# The next holder of a lock read an old file if a worker thread or a goroutine had written it, and had not closed or synced it 2 s after the unlock

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/next_holder_cannot_open_a_file_until_a_workers_write_is_saved` and the five cases after it, `TestMarkerReachesTheNextHolderAndExcludesNothing` in internal/filelock

The unlock [cannot publish such writes](unlock-by-threads-saves-no-other-file.md), and the lock is [retained](next-holder-overtakes-a-close-after-the-unlock.md) for only 2 s. After that, the next holder on another workstation read the old value with no error.

The lock now passes on with a marker for each file whose unsaved writes were all made under it (internal/openfile/unsaved_marker.go). A holder of that lock on another workstation, or its child, that opens the file for reading
waits for the save, and gets `EAGAIN` after 10 s. The marker ends with the save, a write outside the lock, or the writer's death. Nothing is published by this.

A marker is an ordinary entry of the lock table that overlaps no lock. So the format is the same, earlier releases keep and ignore it, and the grant brings it along: no other open asks the ring.

An independent tester (a model) found two faults of the first version. It marked mapped pages, so LMDB's table of readers could not be opened; they get no marker now. And the `open` failed in a short outage of the ring, through which it now waits.

Cost: a holder that opens an unrelated file, which another thread has written only while that lock was held, also waits or fails. It got the old version before, and gets half an update on a local disk.
A marker also stays after someone else's save has made those writes stale, until their descriptor is closed.
