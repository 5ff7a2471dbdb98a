# The next local holder of a separate lock file can read a killed holder's unsaved bytes

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/guarded_files/next_local_holder_reads_what_it_saves_onto`

Two local processes have `data` open and lock `data.lock`. The holder writes and is killed. The successor reads those bytes through its old descriptor, and its save lacks them.

Both share the kernel's pages, and a lock refreshes only its own file. Marking the writes as abandoned before the lock ends keeps them from later opens, but not from
descriptors that are open already. A fix must move every open file of the new holder at its lock. Opening the file under the lock is safe.
