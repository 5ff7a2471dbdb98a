# Editing a local copy changed the groups and modes of files in the tree

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/export_and_publish_keep_the_group_of_an_unedited_file`, `TestScenarios/permissions/get_and_publish_keep_group_write_permission`, `TestScenarios/permissions/get_keeps_the_group_of_an_existing_file`, `TestPublishChangesOnlyTheAttributesThatItsAuthorChanged` in test/history

`export` and `get` gave a copy the user's primary group and umask, and `publish` copied those onto the existing file. A user who did not own the file
had their extended attributes dropped, and their restore of a mode ignored.

The copies now keep a group that the user is in. A publish brings only the attributes that differ from the version that was seen. Whoever may write a file sets
its extended attributes, and a restore of another user's mode is refused. Cost: a publish cannot give a file the caller's own user or primary group, or remove its last extended attribute.
