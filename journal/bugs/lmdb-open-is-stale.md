# Opening an LMDB database failed with `ESTALE` while another local user committed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/mappings/lmdb_opens_while_another_user_commits`

20 of 144 opens failed, with three users on one workstation. No commit was lost.

LMDB opens its data file read-write, reads the header, and opens it again write-only. A commit in between advanced the base of the first descriptor, whose process shares the pages and a lock, but not that of the process.

An open without `O_TRUNC` now passes if its process holds a record lock and has such a descriptor at the current version (`joinsConnection`). No cost.
