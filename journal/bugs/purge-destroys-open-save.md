# A purge of an unrelated file destroyed a save in progress on a paused workstation

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/purge_keeps_the_open_file_of_a_paused_peer`

The collection of a purge sweeps young blocks too, and protects only the uploads of peers that answer. The writer had kept at most 64 MiB, so its `close` found no copy.

An upload now keeps its blocks until it is closed: up to 32 MiB for each peer in memory, and the rest in a file without a name in the data directory. It stores them again
from there. Sweeping only the purged young blocks was rejected: an absent peer would need the list of every purge when it returns.

Cost: a large save is also written to the local page cache and disk, which was not timed. With less than a tenth of that disk free it keeps no copy, and [the erasure waits](purge-beside-a-nearly-full-disk.md).
