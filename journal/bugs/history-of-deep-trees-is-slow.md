# An ordinary user's `diff`, `restore` or `warm` of a tree 2,000 directories deep takes tens of seconds

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestDiffOfADeepTreeEndsWithinTenSeconds` in test/history

By reading, each level evaluates today's permissions of all its ancestors again, so the time grows with the square of the depth. No fix was tried.
