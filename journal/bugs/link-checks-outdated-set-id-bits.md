# `link` checked `fs.protected_hardlinks` against the mode from before another workstation's `chmod`, and a slow one could commit and return `EPERM`

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/link_checks_the_set_id_bits_of_a_remote_chmod`

An ordinary user's first `link` to root's file succeeded after it had become set-user-ID, and was refused after that bit was cleared. A slow `link` is repeated by the kernel, which then had the new mode, and refused what had committed.

The kernel discards the attributes of a lookup that has invalidated them, and tests the cached set-ID bits before any refresh. The lookup of a link's source is now repeated if those bits have changed, as it already was for a new owner.

Cost: until a file with changed bits is linked, each lookup of it reads the caller's system call from `/proc`. A `link` onto such a file, from a source with the same last component, gets `ESTALE` once in place of `EEXIST`.
