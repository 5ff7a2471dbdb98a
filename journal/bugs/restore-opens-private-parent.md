# `restore` of one file recreated its private directory as 0755

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/restored_parent_keeps_its_permissions`, `TestScenarios/permissions/restore_of_a_file_keeps_its_directory_private`

Missing parents had a fixed mode. A restore now takes each from the source tree. A publish or import applies the caller's umask and a set-group-ID parent. No cost.
