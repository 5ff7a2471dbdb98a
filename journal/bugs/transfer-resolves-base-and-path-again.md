# `publish` and `import` replaced saves made while they ran, and an import could continue in another directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/publish_keeps_a_save_made_during_its_scan`, `TestScenarios/clients/import_with_base_now_keeps_a_later_save`, `TestScenarios/clients/import_stays_in_its_directory_after_a_retargeted_symlink`

The peer resolved "now", a relative `--base` and the destination anew for each batch, and only after the scan.

The client now resolves `--base` once, before the scan. A commit requires the directory that its batch was compared with, and the
directories that the previous batch left incomplete. That covers a large `restore` too. Cost: one more request with `--base`.
