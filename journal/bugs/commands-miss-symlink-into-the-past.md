# The commands did not follow a symlink into `.pumalo/at/`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandsFollowASymlinkIntoAPastTree` in test/history

`cat` read such a link, and `pumalo get` exited 5. The peer recognized `/.pumalo` only at the start of a path, and its walk stays in one tree.

A walk that reaches the control directory now returns the rest of its path, and a request that reads the current tree starts again with that. Changes through such a link are still refused.

Cost: `log`, `diff` and `export` resolve their path once more. A stream names its resolved path in a new optional field, so that it can resume.
