# The next local holder of a separate lock file could read a killed holder's unsaved bytes

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/guarded_files/next_local_holder_reads_what_it_saves_onto`, `TestScenarios/guarded_files/next_local_holder_of_an_flock_reads_what_it_saves_onto`, `TestScenarios/guarded_files/next_local_holder_with_a_read_only_descriptor_reads_what_it_saves_onto`

Two local processes had `data` open and locked `data.lock`. The holder wrote and was killed. The successor read those bytes through its old descriptor, and its save lacked them.

Both share the kernel's pages. The bytes left them only at the release of the killed process's handle, which can follow the end of its lock, and never for a read-only descriptor.

The first attempt marked the writes as abandoned before the lock ended, which kept them only from later opens. The peer now remembers the locks under which they were written. The next such lock lists
them as a conflict, restores the file's view and drops its pages before it returns (internal/openfile/successor.go).

An independent tester (a model) showed that this missed the kernel's size after a truncation, and mapped pages if the lock file was closed first. Both are covered now (`TestScenarios/lock_threads`).

Cost: that lock waits for the commit of the conflict.
