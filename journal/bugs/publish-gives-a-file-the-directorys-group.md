# `publish` and `import` gave a restricted file the group of a set-group-ID directory

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/publish_keeps_the_group_of_a_read_only_file`, `TestScenarios/workflows/publish_keeps_the_primary_group_of_a_read_only_file`, `TestScenarios/workflows/import_keeps_the_group_of_a_linked_file`, `TestScenarios/workflows/publish_into_a_set_group_id_directory_adds_no_readers`

A read-only or hard-linked file of a narrow group, or a new one, got the directory's group with the same mode, so that colleagues could read it.

The directory's group always took precedence for a new identity, and such files are replaced by one.

A replacement now keeps the group, and a local file brings any group that the caller is in, other than their primary one. That one still yields, because every new local file has it.

Cost: a local file that has a supplementary group by accident keeps it, as with `cp -p`.
