# `export --delete` removed what it had just written to a case-insensitive disk

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestExportDeletesNoOtherSpellingOfAnExportedName`

After `Scene.ma` and `Shots/` were renamed to `scene.ma` and `shots/` in the tree, a mirror on exFAT lost both, with exit code 0. The export
wrote through the new spellings, and then deleted the listed ones, which were the same entries.

An exported name that the listing lacked is now looked up before it is written. If it resolves, the listed names that differ from it only in case, Unicode normalization or
trailing dots and spaces stay. Inode numbers were not used, because some FUSE and SMB mounts derive them from the spelling. The cost is one `fstatat` for each new name
in a directory that had entries. The test imitates the lookup with a hard link; the fix was also checked on exFAT.
