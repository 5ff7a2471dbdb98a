# After a suspend, `stat` of a directory can be outdated for 170 ms

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestDirectoryAttributesAreCurrentAfterASuspend` in internal/mount, which models the suspend by a lease that ends unnoticed

The kernel keeps a directory's attributes under a read lease. Its timeouts stop during a suspend, while the lease expires.

No process runs first after a resume, so invalidating then only shortens the window.

**Dropped attempt.** Without timeouts the test passes. But a `stat` below six directories then took 175 to 201 µs instead of 28 to 33, and a shot load sends 12,855 requests instead of 2,345
([kernel caching](../kernel-caching.md)), on every workstation and all the time. `disable_read_leases` makes that trade on one machine.

A delay inhibitor of logind could drop the attributes before each suspend. That was not tried, because the test machine cannot be suspended.
