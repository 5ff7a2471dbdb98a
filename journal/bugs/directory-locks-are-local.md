# Locks on a directory exclude only on one workstation

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/locks_on_a_directory_have_one_holder`

Two workstations both get an exclusive `flock` on one directory.

The kernel's `fuse_dir_operations` has no `lock` or `flock`, so it grants them itself and sends no request. The peer can neither forward nor refuse them. It could
find them in `/proc/locks`, but only after the call has succeeded. Lock a file in the directory instead.
