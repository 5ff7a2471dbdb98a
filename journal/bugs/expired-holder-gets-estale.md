# The holder of an expired lock got `ESTALE` instead of `EIO`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/holder_of_an_expired_lock_gets_eio_after_the_next_holders_save`

The next holder had saved the file. The former one's open for writing, or `truncate`, was refused as stale, which invites it to read the file again and go on. Nothing was overwritten.

An open checked the opener's base, and left the lock to the commit.

A stale open now reads the opener's lock session, and reports its expiry instead. A `close` or `rename` checks the lock first, but only against what the peer knows: in the moment before it learns of the expiry, it can still report a stale base, which is true as well.

Cost: one read from the ring for each stale open under a lock.
