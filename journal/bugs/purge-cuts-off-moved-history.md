# After a purge, only its owner keeps the earlier history of a directory that had moved out

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestColleagueKeepsTheHistoryOfADirectoryThatLeftAPurgedOne` in test/history

`log`, `diff` and `restore` follow a renamed directory only if the caller could search its former ancestors, and took a purged ancestor for a private one.

They now pass a purged ancestor for root and for the directory's owner. Other users still lose the history from before the move, because the purge has destroyed the permissions
that would say whether they could read it. Keeping the ancestors was rejected: their versions hold the purged names, and would show the purged directory in snapshots. A fix would have the
purge record those permissions.
