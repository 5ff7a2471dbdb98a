# The past of a file stayed readable after it was made private

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/chmod_covers_the_versions_of_a_file_saved_by_rename`, `TestScenarios/permissions/reused_name_does_not_open_a_deleted_private_file`, `TestScenarios/caveats/version_of_a_linked_file_in_a_private_directory_is_refused`, `TestHistoryFollowsCurrentPermissions` in test/history

Today's permissions followed an identity, which a save by rename deletes. A deleted file's last mode was skipped once its name was reused, and a hard link had no directories to check.

The last version now always applies. A deleted file is followed to the one that took its name, [up to a limit](former-owner-reads-an-often-saved-file.md) one by one and then by name. A hard link needs one reachable directory.
The chain ends where the ring has forgotten a deletion, and a file that 0.2.0 linked records no directories.

Cost: a few ring reads for each save by rename, when an ordinary user reads a replaced file's past.
