# `import` made a hard link to another user's private file

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/import_does_not_link_another_users_private_file`

A local link was repeated in the tree if size and time matched. A batch now applies the rule of `fs.protected_hardlinks`, and refuses a link to an entry that it left out. No cost.
