# A repeated `import` or `export` left open a directory that had been closed since, and ignored its new owner

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfer_permissions/repeated_import_applies_the_changes_of_directories`, and the three cases that follow it

A directory that existed kept all of its attributes, so the second pass of a migration copied new files into a directory that the filer had closed.

| Option | Result |
|---|---|
| Copy the source's mode and owner, as `rsync -a` does | Rejected: it reopens a directory that was closed at the destination, and a `mktemp -d` source would close a show |
| Compare with the tree of the last transfer | Rejected: that tree expires, and a migration takes longer than retention |
| Record the permissions at each transfer, and apply the source's changes since | Built |

Without a record, as on another workstation, `--overwrite` applies only what is safe to infer: below the top, a class that cannot search the source loses its access, and root sets the owner.
A closed directory is closed in the same transaction as its first new file, or before that file. If the caller may not close it, it is left out. `publish` is unchanged.

Cost: about 40 bytes of record for each directory.
