# The commands do not follow a relative symlink into `.pumalo/at/`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestGetFollowsASymlinkIntoAPastTree` in test/history

`cat` reads such a link, and `pumalo get` exits 5. The peer recognizes `/.pumalo` only at the start of a path, and its walk stays in one tree. No fix was tried.
