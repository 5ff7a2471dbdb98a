# An `fcntl` deadlock over several files and workstations waited for ever

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/deadlock_across_files_and_workstations_ends`

Two workstations each locked one file and waited for the other's. Neither got `EDEADLK`.

Detection followed waiters on one file, or on one peer.

Every 5 s, a waiter that holds a lock on another file lists all lock records, and is refused if it closes a cycle of earlier waiters. Requests that
cannot wait can still starve a writer, as on Linux: POSIX lets them fail only because of a holder.

Cost: one listing of the lock records every 5 s for each file with such a waiter.
