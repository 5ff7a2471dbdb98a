# Opening an LMDB database failed with `ESTALE` while another local user committed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/mappings/lmdb_opens_while_another_user_commits`, `TestScenarios/lock_threads/stale_save_is_refused_beside_an_unread_descriptor_and_an_unrelated_lock`

20 of 144 opens failed, with three users on one workstation. No commit was lost.

LMDB opens its data file read-write, reads the header, and opens it again write-only. A commit in between advanced the base of the first descriptor, whose process shares the pages and a lock, but not that of the process.

An open without `O_TRUNC` now passes if such a save has brought a descriptor of its process to the current version (`joinsConnection`). No cost.

The first attempt accepted any record lock and any current read-write descriptor, also an unread one, and so let a stale save through.
