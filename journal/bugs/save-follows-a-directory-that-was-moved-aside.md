# A save through an open descriptor landed in the old directory, unlisted, if a colleague had moved that aside and saved the same path in a new one

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/moved_names/save_through_an_open_descriptor_is_stale_after_its_directory_is_replaced`, and the two cases that follow it

The editor had `shot/notes` open. A colleague renamed `shot` to `shot.old`, and saved a new `shot/notes`. The editor's `close` succeeded, and its bytes were in `shot.old/notes`.
The [check of a save's name](save-in-place-lands-in-a-backup.md) looked only in the directory that had the file at the open.

A save by a process that has read the file now resolves the directory's path again, and fails with `ESTALE`, listed, if that leads to someone else's file. It passes if the new file is the user's own, if the
descriptor has been locked, or if the path had led elsewhere already at the open, as from a working directory that was moved.

| Way to check | Result |
|---|---|
| Make the ancestors conditions of the commit | Rejected: a save would conflict with every change of a busy ancestor |
| Resolve beside the commit, and list the save afterwards | Rejected: the editor would report success |
| Resolve before the commit, without loading the file's own directory | Built. The leases of the open's path walk answer it |

Cost: one ring read if those leases have ended, as with `disable_read_leases` or a descriptor that was open for long. A process that has not read the file pays nothing.
The calls to the ring were counted on a local cluster, for a read and a save three directories deep, by an absolute and by a relative path. 200 in a row made 16 or 17 reads before and 14 after, and 6 with pauses of 2 s made 6 either way.
