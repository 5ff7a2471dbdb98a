# `import` gave a group the rights of an ACL's mask, which the ACL denied it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfer_permissions/transfers_grant_nothing_that_an_acl_denied`, `TestScenarios/transfer_permissions/inherited_acl_of_an_export_changes_no_mode`, and the tests of both ACL formats in internal/transfer

A file with mode 0600 and one more user in its ACL shows mode 0660, because the group's bits are then the mask. `import`, `publish` and `put` dropped the ACL and kept that mode.
Likewise, a user or group that an entry had shut out got the rights of the group or of others.

The copy's group and others now get only the bits that the ACL grants to everyone who may fall into that class. That covers POSIX and NFSv4 ACLs. The NFSv4 decoder was tested on encoded lists, and not against a server.
An exported file can inherit an ACL from its directory, so for a fetched copy those cleared bits are no change of its mode.

Cost: one more `getxattr` for each file with an ACL. A group can lose a right that only one named user lacked. Files that were imported earlier keep their modes until `import --overwrite` is repeated.
