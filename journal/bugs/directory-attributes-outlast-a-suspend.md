# After a suspend, `stat` of a directory can be outdated for 170 ms

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestDirectoryAttributesAreCurrentAfterASuspend` in internal/mount, which models the suspend by a lease that ends unnoticed

The kernel keeps a directory's attributes under a read lease. Its timeouts stop during a suspend, while the lease expires.

No process runs first after a resume, so invalidating then only shortens the window. Without timeouts it closes, but a shot load then sends 12,855 requests instead of 2,345
([kernel caching](../kernel-caching.md)). A delay inhibitor of logind could drop the attributes before each suspend; that was not tried.
