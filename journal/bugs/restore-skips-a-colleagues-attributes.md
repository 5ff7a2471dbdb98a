# A colleague's `restore` skipped modes and extended attributes, and reported success

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/restore_of_another_users_directory_mode_is_not_skipped`, `TestScenarios/workflows/restore_of_another_users_directory_xattr_is_not_skipped`, `TestScenarios/workflows/restore_of_a_mode_after_a_save_by_rename_is_not_skipped`

A directory stayed world-writable after a restore that said "already as it was". After a save by rename, old group-only content returned under the new file's mode 0666.

[The earlier fix](publish-changes-permissions.md) covered only a file with the same identity.

The restore of another user's directory now sets its extended attributes, and is refused if it needs another mode or group. A file that has taken the name with another mode or group is replaced instead of saved in place.

Cost: such a directory must be restored by its owner, or entry by entry. The replacement belongs to the caller, as a restored deleted file does.
