# `publish` and `import --overwrite` reverted a colleague's save when the local copy had no matching record

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/publish_of_a_copy_from_the_mount_keeps_a_later_save`, `TestScenarios/commands/publish_keeps_a_later_deletion`, `TestFilesWithoutARecordReplaceOnlyTheirOwnSaves` and `TestFetchedFilesStayDeleted` in test/history

A copy made by `cp -a` or `rsync -a`, a `get` into a sticky directory or through a symlink, and a subdirectory that a colleague had replaced all lacked
a base. The peer took that for permission to replace. An export also gave its base to the local files that it had left out, and a deleted file came back.

No base now means that nothing has been seen: such a file takes only an unused name, or must equal the one that is there. Saves are recorded in
their source directory, so repeating a publish works. A name that was fetched and is now unused is refused.

Inferring a base from local birth and modification times was considered and dropped. It compares two machines' clocks, and misses a plain
copy of an old copy. Past retention the earlier tree is gone, and the modification time does decide whether a file was fetched; that can only refuse or recreate.

Cost: replacing files from a new directory needs `--base now`. `publish`, `import` and `put` set an extended attribute on their source directories.
