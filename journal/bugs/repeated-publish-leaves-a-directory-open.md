# A repeated `publish` adds files to a directory that its source has closed since, and leaves it open

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfer_permissions/repeated_publish_closes_a_directory_that_was_closed`

`import` and `export` [apply such a change](repeated-transfer-leaves-a-directory-open.md), by `chmod` or by an ACL. `publish` keeps the attributes of every existing directory, as the manual says, and gives no warning.
Run `chmod` in the tree first. The peer neither records nor merges the permissions of an atomic batch.
