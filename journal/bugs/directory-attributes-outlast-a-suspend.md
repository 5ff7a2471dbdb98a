# After a suspend, `stat` of a directory could be outdated for 170 ms

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestDirectoryAttributesAreCurrentAfterASuspend` in internal/mount, which models the suspend by a lease that ends unnoticed

The kernel kept a directory's attributes under a read lease. Its timeouts stop during a suspend, while the lease expires. No process runs first after a resume, so invalidating then only shortens the window.

If `/sys/power/state` lists a sleep state, the attributes now get no timeout, as those of a directory without a lease. The test machine cannot suspend, so only that test takes this path in CI.

Cost, on every machine that can suspend, which includes most servers: a `stat` below six directories took 175 to 201 µs instead of 28 to 33, and a shot load sends 12,855 requests instead of 2,345
([kernel caching](../kernel-caching.md)). A delay inhibitor of logind could drop the attributes only before a suspend, but would miss one that bypasses logind. It was not built.
