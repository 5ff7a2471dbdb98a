# The loser of two concurrent deletions of a snapshot exited with code 3 instead of 5

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestLoserOfTwoConcurrentDeletionsFindsNoSnapshot` in internal/history

The command printed "transaction conflicts on 0 pointers and 1 records". It returned the refusal of its commit as it was. It now reads the record again, and reports that there is no such snapshot. No cost.
