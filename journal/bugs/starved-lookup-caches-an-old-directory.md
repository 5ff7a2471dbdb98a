# A replaced directory's path gave the old files seconds later, after a lookup by a starved process

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/histories/starved_lookup_does_not_cache_a_replaced_directory`

A process of idle priority got no CPU after the reply to its lookup. 2.5 s after another workstation had replaced the directory, other processes read the old files, in 6 of 8 tries.

The kernel starts an entry's timeout when the caller runs. The mount assumed that it had within 1.5 s.

A reply now stays pending until its thread makes another request, blocks, exits or uses CPU time, as `/proc` shows. Cost: if such an entry is outdated,
walks through its parent wait for the starved thread, and get `EIO` at `timeout`.
