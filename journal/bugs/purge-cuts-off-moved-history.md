# After a purge, only its owner kept the earlier history of a directory that had moved out

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestColleagueKeepsTheHistoryOfADirectoryThatLeftAPurgedOne` in test/history

`log`, `diff` and `restore` follow a renamed directory only if the caller could search its former ancestors, and took a purged ancestor for a private one.

The first fix let root and the directory's owner pass. Other users still lost the history from before the move, because the purge had destroyed the permissions
that say whether they could read it. Keeping the ancestors was rejected: their versions hold the purged names, and would show the purged directory in snapshots.

A purge now records the modes, owners and parents of such ancestors in the ring, without names. The same users pass as before the purge.

Cost: a permanent `purged-directory/` record for each such ancestor, which earlier releases ignore. What 0.2.0 purged has none, and only owners pass it.
