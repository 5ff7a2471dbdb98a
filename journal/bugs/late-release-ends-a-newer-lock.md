# Two workstations held one exclusive lock, or a lock outlived its `close`

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/exclusive_lock_after_close_of_a_read_locked_descriptor_has_one_holder`, `TestScenarios/applications/description_lock_is_free_after_its_close`, `TestLateReleaseKeepsTheLockOfADescriptionWithTheSameOwner` in internal/openfile, `TestEndOfALock` in test/posix

A process closed a read-locked descriptor and took an exclusive lock through another. In 12 of 100 tries another workstation got it too. An
`fcntl` lock also survived the close of another read-only descriptor, and `F_OFD_SETLK` gave `EAGAIN` after its holder's `close`.

Read-only descriptors had `FOPEN_NOFLUSH`, so their locks ended at the asynchronous RELEASE, which unlocked the owner's whole range. Locks
of descriptions had the same race, because the kernel reuses a closed description's owner ID.

Every close now sends FLUSH, which ends the process's record locks inside the call. A lock is taken again if its owner's earlier locks
ended meanwhile, and a reused owner ID first waits for the release. FLUSH does not say that it is the last close, so a description's lock still
ends at RELEASE, and a refused non-blocking record lock is retried as `flock` was.

Cost: one request for each read-only close. A refused `F_SETLK` takes 126 ms, except on SQLite's lock bytes.
