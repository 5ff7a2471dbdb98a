# `diff` and `restore` reported no change through a symlink

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/restore_follows_a_symlink_before_a_trailing_slash`, `TestScenarios/commands/restore_through_a_retargeted_symlink`

The commands dropped a trailing slash, and followed only today's link. They now keep the slash, and resolve a link at both times. A restore through a retargeted link is
refused, because it would overwrite the new target's file. No cost.
