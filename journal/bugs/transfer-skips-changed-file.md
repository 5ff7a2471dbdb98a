# `import` and `export` skipped a changed file of equal size and modification time

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/import_overwrites_a_file_of_equal_size_and_time`, `TestScenarios/commands/publish_keeps_a_save_that_export_skipped`, `TestScenarios/clients/repeated_export_copies_changed_attributes`

Both took size and time for proof of a copy. The export then advanced its record, so the next publish reverted the save or the `chmod`.

Both now compare the content, and an export the attributes too. An import sends the file to its peer, which hashes it and uploads no block that the
existing version has. Trusting the local change time would have saved the read, but compares two clocks.

Cost: a repeated import reads every file, and a repeated export downloads every file. Neither was timed.
