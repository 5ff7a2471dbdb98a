# `import` wrote an extended attribute to its source's directories

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfer_permissions/import_leaves_its_source_unchanged_and_can_be_repeated`, `TestScenarios/transfer_permissions/transfers_from_the_tree_leave_it_unchanged`

An import recorded its commits in each source directory, so that a repeated `import --overwrite` could tell its own versions from a colleague's. On a filer that changed every directory's change time. In the tree it made a new version of each.

| Place for the record | Result |
|---|---|
| None | Rejected: the second pass of a migration would need `--base now`, which also replaces colleagues' saves |
| The user's home | Rejected: service accounts and `sudo` often have none that is writable |
| A mark in each imported version | Rejected: a format level, and bytes in each of 20 million roots |
| The peer's data directory, by user and by the source's inode number and birth time | Built |

A directory that `export`, `get` or `publish` has given a record still has it updated. `publish` and `put` start none in the tree.

Cost: the record serves one user on one workstation, and does not follow `cp -a`. Elsewhere a repeated import of changed files needs `--base`. Each user's records take at most 128 MiB.
