# `import --base` reported missing files as unchanged, could not be repeated, and showed names in a private directory

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/import_with_base_reports_files_that_are_missing`, `TestScenarios/commands/import_with_base_can_be_repeated`, `TestScenarios/clients/import_with_base_applies_current_permissions`

The whole comparison ran on the base tree. It now runs on the current tree, with its permissions, and consults the base only for what was seen. No cost.
