# `conflicts PATH` missed conflicts when either path had a symlink

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/conflicts_follows_a_symlink`, `TestScenarios/clients/conflicts_lists_a_put_through_a_symlink`

The command compared text. The peer now also resolves both paths. Cost: a path search for each conflict.
