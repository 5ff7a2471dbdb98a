# A restore through a symlink that had been deleted created a private directory under the symlink's name

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/deleted_symlinks/restore_refuses_a_path_through_a_deleted_symlink`

After `rm latest`, `restore latest/shot/scene` exited 0. It made a directory `latest` of mode 0700 with a copy, and left `v1/shot/scene` as it was.

The missing parent had been a symlink, so there was no directory to recreate, and the restore took the default for a new one.

It is now refused like a symlink that has been retargeted: restore the symlink first, or give the path without it. No other cost.
