# `log` of a directory that had replaced another listed a row whose commit selected the other one

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/log_of_a_replaced_directory_selects_its_versions`

After `mv shot shot.old; mv shot.new shot`, one row was out of order, and `restore --at` its commit brought back the old directory.

While the name is unused, `log` follows the directory under its earlier name. It also listed the version that this had at the start of that time, with the commit of its save, when the path still named the old directory.

That version was never at the path, and is now left out. No cost.
