# `stat` can get `ESTALE` below a directory that several workstations keep moving between parents, beside local renames

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/moved_names/stat_below_directories_that_several_mounts_move_gives_no_estale`

This is the rest of [an earlier bug](moved-directory-gives-estale.md). A race shows it within 7 to 45 s. The result should be the file or `ENOENT`.

The cause was not traced. By reading, the kernel refuses to move its entry during a local rename, on both of its attempts.

Tried: a lookup gave the directory a new inode at once if the mount had renamed between directories in the last 250 ms. In one run each, the failure came after 28 s in place of 7 s. It was not kept: it is no fix, and `getcwd` does not follow such a directory.
