# A save through `r+`, or the rest of a synced one, landed in a colleague's `sed -i.bak` backup, unrefused and unlisted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/stale_names/save_through_an_open_descriptor_is_refused_after_a_backup_rename`

Both saves succeeded from one base, and the first writer's bytes were only in `notes.txt.bak`.

The check that the name still leads to the open file applied only to a scene, and to unsaved writes that began with a truncation to 0. It now applies to every change of existing bytes, and to each save of a descriptor
that was opened with `O_TRUNC`. Writes that only extend a file through another descriptor still follow it through a rotation.

Cost: such a save looks its name up once more, if the file has had a version since the open.
