# A save through an open descriptor lands in the old directory, unlisted, if a colleague has moved that aside and saved the same path in a new one

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/moved_names/save_through_an_open_descriptor_is_stale_after_its_directory_is_replaced`

The editor has `shot/notes` open. A colleague renames `shot` to `shot.old`, and saves a new `shot/notes`. The editor's `close` succeeds, as on a local disk, and its bytes are in `shot.old/notes`. Neither version is lost, but nobody is told.

The [check of a save's name](save-in-place-lands-in-a-backup.md) looks in the directory that had the file at the open, and does not resolve the path again. There was no time for an attempt.
