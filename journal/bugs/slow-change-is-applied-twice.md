# One slow `unlink` deleted two files, and a slow `rename` or `chmod` committed and then failed

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/waiting_changes/unlink_in_ring_outage_removes_one_file`, `TestScenarios/waiting_changes/slow_rename_reports_its_commit`, `TestScenarios/waiting_changes/slow_chmod_reports_its_commit`

320 `unlink` calls removed up to 328 files while another workstation exchanged their parent during a pause. A `rename` through a retargeted
symlink moved the file and returned `ENOENT`. No release had this bug.

A [waiting change](../waiting-saves.md) is detached by `ESTALE`, and the kernel walks its paths again. Only the last name got its earlier answer, so the
second walk could end elsewhere, and make a second change or fail.

A change is now detached only if its paths, read from the caller's memory, are plain names from the mount point or from a directory in the
mount. Every lookup of the second walk gets the first one's answer (internal/mount/repeated_walk.go). If a searched directory's mode or owner has
changed, or the walk diverges all the same, the call gets `EIO` and no second change runs.

The fault test then saw a slow `link` fail with `EIO`, without a fault. Its source was compared by the name that any process had looked up last, such as the new one. It is now compared by inode
(`TestScenarios/waiting_changes/slow_link_succeeds_beside_a_lookup_of_another_name`).

Cost: a change through a symlink, a bind mount or `..`, and `chmod .`, keep the directory locked while they wait, as in the last release.
