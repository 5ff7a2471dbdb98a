# `stat` showed invented attributes for a directory that was being removed, and old ones for the root

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/interleavings/stat_beside_a_remote_rmdir_shows_real_attributes`, `TestRootAttributesAreNotOutdatedWhileTheirHoldersAreUnreachable` in test/posix

Beside a remote `rmdir`, 25 of 27,700 `lstat` calls gave mode 0777 and the year 1970. A peer that reached the ring but no holder showed the root's mode from before a `chmod`.

GETATTR invented attributes for a removed directory, although a path walk can reach it. It answered every failure on the root with the last known ones, to keep `.pumalo` reachable.

A removed directory now shows its last attributes, with no links. A `stat` or `access` of the root gets `EIO` if the ring answers and the block is unavailable; walks into `.pumalo` still pass.

Cost: 88 bytes for each directory that the kernel knows. A creation in a removed directory that the caller could not write gives `EACCES`, where a local disk gives `ENOENT`.
