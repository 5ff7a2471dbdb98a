# An owner could not read their old versions after a colleague's private file had taken the name

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/owner_restores_a_file_whose_private_replacement_was_deleted`, `TestScenarios/purges/owner_restores_a_file_whose_replacement_is_in_a_private_trash`, `TestScenarios/purges/owner_reads_a_deleted_version_after_a_private_file_reuses_its_name`, `TestOwnerAccessToReplacedFile` in test/history

A regression of 8632a06: `evaluateEntry` applied the replacement's permissions to the owner of the past version too.

For the owner of a deleted file, the chain of replacements now ends before the first one that was another user's when it took the name.
Skipping the whole chain would have let a former owner read a file that they had saved by rename, after a `chown` or a move into a private directory.
What the kernel may cache still follows the whole chain, so the owner's lookup opens nothing to other users.

Cost: one more ring read when an owner reads a file whose replacement now belongs to another user.
